# Mixes of own styles were lost with the state directory, and their numbers reused

agent/17 and agent/07, found by an independent tester (a model).

**Symptom.** After a loss of `state/`, local mixes were gone. After a restore, a new one took a lost mix's number, and with it
that mix's saved blends and starred sketches.

**Cause.** A local request was only in the store, and the next number was the store's highest plus 1.

**Fix.** Each local mix also has a file in `identity/`, which a start reconciles with the store in both directions. For a restore
without that directory, each process's first local number skips up to 20,000.

**Test.** `TestLocalMixesSurviveALostStateDirectory`.

**Cost.** Two more synced writes per local mix. If the whole home is lost, a collision with a mix that no backup holds is
unlikely, not impossible.
