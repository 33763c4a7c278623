# The page drew no preview while a style was missing

pages/07, found by an independent tester (a model).

**Symptom.** With one partner stopped, the tiles were blank with an error, and Download all failed.

**Cause.** The page sent a weight for every style of the mix, and a preview has only those that have arrived.

**Fix.** `LocalMix.preview_labels` lists them. The page sends only their weights and names the missing styles. Draw still
refuses a style that it lacks, so no caller gets another blend without notice.

**Test.** `TestPreviewDrawsTheStylesThatHaveArrived`.

**Cost.** One added field in the local API.
