# Tests waited for signs of a state, or depended on the host's speed

A model read the browser tests and ran them with random delays around the page's requests, shortened polling, a throttled browser
and 1, 2 and 8 cores. Only the first of these was seen to fail. The others were found by reading.

| Test | Race | Fix |
|---|---|---|
| Three that save the sharing form | They waited for "It applies from now on". The agent waits 5 s for the coordinator, and on a host with a load of 160 the page rightly showed its other toast. | `saveApprovalRequirement` expects the toast that matches the response, and then waits for the coordinator and for a confirmed repetition. |
| The search among 10,000 mixes | It waited for one row after typing `#123`, which `#1` and `#12` also give. | It waits for the only row to be that mix. |
| `browsertest.Click` | It did not wait for the control of a label, or for an enclosing fieldset, to be enabled. | It does. |
| Three that copy the home of a running agent | `os.CopyFS` fails if a temporary file is renamed during the copy. | `copyDirectory` omits such a file, as if the agent had been killed before that write. |
