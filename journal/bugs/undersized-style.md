# A style that fell below 64 pairs kept its photos and hid its change (studio/12, studio/14)

- **Found by** an independent tester (a model).
- **Symptom.** The stored one-time training, which holds reduced photos, stayed on disk (12), and the style's mixes were not
  marked outdated (14).
- **Cause.** Both were left to a training that never starts: the base was to be replaced, and an unusable style had revision 0,
  which means unknown.
- **Fix.** The bases of such a style are removed. Views and the catalogue use the last import's revision, whether or not it
  suffices for training. An undersized default style beside named ones publishes it as `undersized_revision`, which the
  coordinator keeps from feature level 3, because partners take a revision of 0 as the sign not to select the style.
- **Test.** `TestUndersizedStyleHasANewRevisionAndNoStoredBase`, `TestMixOfAnUndersizedDefaultStyleBesideANamedOneIsOutdated`.
- **Cost.** A style whose files return slowly after an outage may be trained again.
