# A cut-off agent confirmed the correction of a `draw`

Found by an independent tester (a model).

- **How it showed.** `draw --crop` succeeded on a cut-off agent, and the successor drew without the crop.
- **Cause.** `Draw` counted as a read.
- **Fix.** With a correction, it is confirmed before and after, like any write.
- **Tests.** `TestCutOffAgentRepeatsNoEventAndStoresNoCorrection`.
