# After an authority's replacement, a rejoined studio could not open its state or backup

tools/12, found by an independent tester (a model).

**Symptom.** The agent and `studio restore` both said that the data belongs to another consortium.

**Cause.** Only `profile.json` remembered the consortium's first ID, and a new identity took the present authority's.

**Fix.** `studio join --new-authority` adopts the ID of the same studio's store. A restore adopts that of a backup with the same
studio and authority.

**Test.** `TestJoinWithANewAuthorityKeepsStateWithoutAnIdentity` and
`TestRestoreAdoptsTheConsortiumIDOfTheSameAuthority`.

**Left.** A backup from before the replacement, or a rejoined home that already has new generators, needs another home. The
message says so.
