# Two copies of the home added one name, and one revoked the other's node

add-from-two-homes, found by the project's developers (models) while they fixed review-third/01.

- **Symptom.** On separate processes, 11 of 30 simultaneous pairs of `cluster add` did not end with exactly one usable home. Both
  commands could exit with 0.
- **Cause.** A command checked the members and then revoked the name, and the other could admit the node in between. An admission of
  a present member also succeeds, so neither command noticed the other.
- **Fix.** The last command to revoke the name owns its admission. After the admission it revokes the name again, on the condition that
  the entry is still its own, and only then creates the home. The list already admits one successor per sequence, so a revocation
  that was signed before the admission conflicts and checks the members again. The other command exits with 1 and forgets its pending
  admission. All 30 pairs now end with one home that joins.
- **Rejected.** A revocation that is conditional on the membership index. The state machine does not know that index, a check before
  the proposal leaves the same race, and both commands would still create a home.
- **Test.** `TestOnlyOneOfTwoCopiesOfTheHomeAddsANode`.
- **Cost.** Each `add` or `replace` records one more `revoke_certificate` event, and the nodes reconnect to each other once more. If the owning
  command is killed before it records its admission, `cluster replace` finishes the change. Repeating a killed `add` still replaces any home
  of that name that has not started, also another copy's.
