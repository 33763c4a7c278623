# A new home does not recognize a style that has grown beyond its sample (R35)

The sample's designer (a model) named it as a limit. It was reproduced on real processes, and is open.

- **Symptom.** A style grew from 2,000 to 4,000 pairs, and a new home without a backup joined with the same files. A partner's mix waited for `studio share`.
  With all 4,000 from the start, it completed.
- **Cause.** The committed digest covers the pixels of the admitted pairs. The old home has also decoded pairs that have since left the sample.
- **Considered, and not built.** A digest of the files' IDs would differ after a change of metadata, which today's survives, and homes of 2f407166 compare the old one.
  So both would be committed, with a second set of rules for deferred pairs. A mistake there shares a held pair, while today's only waits, and
  such a home needs that command anyway before partners can use a style while it is off.
- **Two smaller designs, rejected by reasoning.** A digest of only the present sample would be equal in both homes, but the deletion of a pair that has left the sample would not change it. A stale home that still has
  that pair in its revision would then share it. A new home that decodes all pairs gets a third digest, because the old one covers the union of its past samples, which the files do not determine.
- **Test.** `TestKnownBugNewHomeHasAnotherDigestOfAStyleAboveItsSample` is the expected failure.
