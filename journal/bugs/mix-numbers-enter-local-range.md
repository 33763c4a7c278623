# A restore could move mix numbers into the studios' local range

Found by an independent tester (a model), by reading.

**How it showed.** With 40 studios and a roster that is 87 to 173 days old, the numbers continue between one and two billion, where a local mix can have the same one.

**Cause.** The coordinator did not know of that range.

**Fix.** From feature level 5, it adds a billion to such a number. That is a multiple of the stride, so restored clusters still share none. It costs nothing.

**Test.** `TestCoordinatorSkipsTheNumbersOfLocalMixes`.
