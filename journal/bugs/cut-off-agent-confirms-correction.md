# A cut-off agent confirmed a correction that the takeover lost

Found by an independent tester (a model).

- **How it showed.** `draw --crop` exited with 0, and the successor drew without the crop.
- **Cause.** `Draw` counts as a read, also with a correction.
- **Fix.** Such a request is confirmed like a write.
- **Cost.** A cut-off agent draws only without a new correction.
- **Tests.** `TestCutOffAgentStoresEveryRestriction`.
