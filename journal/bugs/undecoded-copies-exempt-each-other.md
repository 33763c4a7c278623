# Two undecoded copies of a held pair exempted each other

- **Found by** a tester (a model), as a lead from reading the code.
- **Symptom.** Two new tracings of a held photo entered a private style without a hold, and were shared with it. So did one tracing in two files or two styles.
  It depended on the order in which their files were decoded: 58 of 144 cases failed.
- **Cause.** A photo that a style "already uses" exempts other pairs, and that included the photos of pairs which still awaited their own comparison. A photo that was
  decoded after its sketch was compared only for the sketch's first pair, and only if no other style had the sketch.
- **Fix.** A pair is compared in the scan that first records its sketch, and in the one that first records its photo under that sketch, through any copy. Only a
  compared or released pair exempts others, in private and shared styles.
- **Cost.** A style's older tracing of a held photo exempts new ones only once its sketch is decoded.
- **Test.** `TestCopiesOfAHeldPairAreHeldInEveryOrderOfDecoding`.
