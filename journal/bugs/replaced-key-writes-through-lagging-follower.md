# A replaced key still wrote through a lagging follower

tools/03. Found by an independent tester (a model).

**How it showed.** After a revocation and a new join had returned, the old agent cancelled a mix through a follower that was 0.9 s
behind.

**Cause.** A node admits a key by its own copy of the state. The command named only the studio, which had a key again.

**Fix.** Every command of a studio carries the first 8 bytes of the fingerprint of its key. From feature level 3, `Apply` refuses
another key, also for uploads, `Leave` and the claim of an instance.

**Test.** `TestCommandsOfAReplacedKeyHaveNoEffect`.

**Cost.** 10 bytes per log entry. A node of an earlier release does not send the field.
