# One mix, repeated in a pause request, stalled every node

review/04. Found by an independent tester (a model).

**How it showed.** Eight `PauseMixes` requests that named one mix 250,000 times kept all nodes from serving.

**Cause.** `Apply` advanced the mix and sanitized the reason for each element.

**Fix.** `EncodeCommand` removes the repetitions, also those of `DropMembers`, so the work is bounded by the live mixes of the
studio. The reason is sanitized once.

**Test.** `TestEntryHasNoRepeatedMixAndNoUnknownField`.

**Cost.** None.
