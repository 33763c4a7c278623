# The default model ignored further own styles

studio/05, found by an independent tester (a model).

**Symptom.** A mix of a 32-pixel style with the studio's own 16-pixel style got the 32-pixel model.

**Cause.** `selectModel` kept the first own style's model.

**Fix.** It takes the smallest of the own styles' default models.

**Test.** `TestDefaultModelSuitsEveryOwnStyle`.

**Cost.** None.
