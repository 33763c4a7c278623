# An interrupted recovery made a later one fail every unfinished mix

load6/04, found by an independent tester (a model).

**How it showed.** `cluster recover` got SIGINT after it had recorded its plan. The missing node returned, and the cluster served.
A later recovery by 2 of 3 nodes with every write warned of a loss and failed all unfinished mixes. It also did so after SIGKILL, with the
same two survivors, if one had been wiped and had rejoined since. A wipe without the interrupted command caused no warning.

**Cause.** Ordinary terms never reach the record's epoch, and the loss of any one Raft ID of the record was a risk.

## Fix, and why it hides no loss

A plan names no risk only if this holds: the first committed entry that Source lacks had a majority in one of the memberships that the
plan knows, without any retained survivor, and no such majority exists.

1. **A plan without a Replacement** (a waiver) is recorded with `continued_term`. Its start raises a term, waives reports and counts
   suspended voters. It appends nothing and shrinks no quorum, so the argument covers it, provided that lost voters count in every
   stage. Its record is now a risk only if they are a majority in that way.
2. **The same epoch.** Rule 1 applies only if Source is in the epoch of `continued_term`. Otherwise the waiver continued a history that
   may have begun with a Replacement, and the old rule holds.
3. **A command that fails before its first `StartRecovery`** deletes its record. Only that call starts a plan, and an acceptance lapses.
   The record is identified by its term and its time, because a concurrent command can have the same term. Both writes hold the home's lock.

| Earlier command | Why a later claim is true |
|---|---|
| Killed before its record is durable | It has sent no start. |
| Killed later, or failed during the start | The record stays. No rule assumes that the plan did not start. |
| A waiver that reached only a node that is now lost | That node needs a majority to commit. Either it includes a survivor, and then the most current log has the entry, or the lost nodes are a majority, and the plan warns. The record still puts the new epoch above that node's term. |
| A Replacement that reached only a node that is now lost | Unchanged: the loss of any of its survivors is a risk. |
| Its record has no `continued_term` | It counts as a Replacement. |

Writing this argument showed a gap in the old rule. A waiver counts a suspended survivor until it lapses, but its record was ignored once
Source had any entry of its epoch. This fix counted such a survivor as a lost voter until a membership of that epoch was committed.

**That was wrong** (review6-core/01), because it did not meet the condition of rule 1, that lost voters count in every stage. The waiver
also counted suspended voters that were missing, and it outlasts the first membership of its epoch. The condition now holds without an
end: lost voters count in every stage once a waiver's record or a survivor's term shows an earlier recovery. Rule 3 was wrong too: a
concurrent command with the same term could start the plan. A node now accepts one plan per epoch.
[waiver-hides-lost-majority.md](waiver-hides-lost-majority.md) has both fixes and the whole argument.

## What remains

After a command that was killed, or failed during its start, a later one still warns if the first had a Replacement and one of its
survivors is lost, or if the lost nodes are a majority with the suspended ones. The home does not know whether a lost node received the start.

**Rejected.** Deleting the record alone misses SIGKILL. Deleting it when the cluster serves in an older epoch is wrong: a Source that is
cut off may have acknowledged writes.

## Tests

Four tests with `Waiver` in their names in `protocol/plan_test.go`, of which three fail without the fix and one pins rule 2, and
`TestRecoveryThatFailsBeforeItsStartLeavesNoRecord`. `TestRecoveriesLoseOnlyWhatTheyAnnounce` passes with 1,000 seeds, and the whole cluster
test with 300. The script passes with SIGINT, with SIGKILL on 3 and 5 nodes, and with SIGKILL and a wipe.

`model/override.pml` now records only a Replacement, and is safe with 3 and 4 nodes. Its case `without-accept-first` now needs 4 nodes:
the counterexample with 3 relied on the Replacement that followed the false warning.

**Cost.** The optional field `continued_term` in `identity/recoveries.json`.
