# `draw` refused the exports of 1dd2685

A lead of an independent tester (a model).

- **Symptom.** `sketchmix draw FILE` said to export the mix again.
- **Cause.** Those files lack the generator's header.
- **Fix.** The header is rebuilt from their provenance, which lists the model, the studios and the weights in order.
- **Test.** `TestExportOfTheFirstReleaseDrawsAsALaterExportDoes`.
- **Cost.** Those weights have 6 digits, so a pixel can differ by a level from the agent's sketch.
