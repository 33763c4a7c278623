# A deleted pair's path admitted new drawings (sharing/03)

- **Found by** an independent tester (a model).
- **Symptom.** With `--hold-additions`, a scanner reused 80 names, and a partner's mix learned those pairs.
- **Cause.** Any sketch at a recorded path counted as an edit.
- **Fix.** A path that a scan has found empty passes on a hold, and no admission.
- **Cost.** A file that is missing in one scan and returns edited is an addition.
- **Test.** `TestHoldOutlastsStyleCommandsRenamesAndNeighbors`, `TestNoStyleCommandOrFileChangeEndsAHold`.
