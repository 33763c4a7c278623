# Tests waited for signs of a state, or depended on the host's speed

A model read the browser tests and ran them with random delays around the page's requests, shortened polling, a throttled browser
and 1, 2 and 8 cores. The first and the last two of these were seen to fail. The others were found by reading.

| Test | Race | Fix |
|---|---|---|
| Three that save the sharing form | They waited for "It applies from now on". The agent waits 5 s for the coordinator, and on a host with a load of 160 the page rightly showed its other toast. | `saveApprovalRequirement` expects the toast that matches the response, and then waits for the coordinator and for a confirmed repetition. |
| The search among 10,000 mixes | It waited for one row after typing `#123`, which `#1` and `#12` also give. | It waits for the only row to be that mix. |
| `browsertest.Click` | It did not wait for the control of a label, or for an enclosing fieldset, to be enabled. | It does. |
| Three that copy the home of a running agent | `os.CopyFS` fails if a temporary file is renamed during the copy. | `copyDirectory` omits such a file, as if the agent had been killed before that write. |
| `TestAddedAccountDoesNotOwnItsPredecessorsUnansweredRequest` (failed once) | If the abandoned request did reach the coordinator, the test's copy was refused, because it lacked `sealed_own_styles`. | The copy has that field. |
| `TestDownloadsDoNotBlockEventsWhileTheUplinkIsCongested` (failed once) | The recorder stored a download's payload after `Close`, while the test's directory was being removed. | A closed recorder stores nothing: `TestClosedRecorderStoresNoPayload`. |

An independent tester (a model) showed that the first `saveApprovalRequirement` passed if a changing save was never confirmed. It now
accepts an unconfirmed response only after the agent's 5 s. That tester also found that the page's list lacked the mark
"unverified" of `mix list`. The page now shows it, and the test of 10,000 mixes checks it.
