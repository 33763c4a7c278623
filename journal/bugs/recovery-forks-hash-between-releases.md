# A recovery forked the state hash between 2f407166 and its successor

- **Found by** an independent tester (a model).
- **Symptom.** After a recovery with a mix at version 0, a node of each release reported a differing state, and neither served. Replaying such a log
  after an upgrade did the same.
- **Cause.** The recovery's tick is hashed. Its map of versions had become a list, whose entry omitted a version of 0.
- **Fix.** The version has explicit presence, so an entry has the map's encoding.
- **Left.** With several live mixes, 2f407166 encodes the map in random order, so its own nodes can differ. No later build can agree with that.
- **Tests.** `TestCommittedVersionHasTheEncodingOfAMapEntry`.
