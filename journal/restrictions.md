# One path for restrictions

## The problem

Independent testers (models) found 17 bugs around an owner's restrictions. Each handler of the local API had its own subset of four steps: store on a cut-off
agent, wait for the coordinator, fail if fenced, and print the result. A list of four procedure names, a list of verbs and a list of designers' procedures each
described a procedure in another place. Below that, a report sent the home's whole consent, so it could be too large, or outdated.

## Decisions

**One table of procedures** (`agentclient/procedures.go`) has each one's kind and role, and a test compares it with the schema. `localapi/restriction.go` wraps
every handler of that kind. Four procedures restrict only for some requests, so the wrapper reads the request. The alternative, separate procedures, would have changed the API.

**An unconfirmed restriction exits with 1.** A warning with exit status 0 was the earlier answer. It cannot be right, because an offline agent cannot know whether it was replaced, and
the deposits still serve. The API still succeeds, with `Sketchmix-Confirmed: false`. Revocations of tokens, workers and models exit with 0 on a running agent: only an agent
grants that access, and a join ends all tokens and workers. To keep a slow coordinator from failing commands, a connected agent waits up to 30 s instead of 5 s.

**A home without an agent serves the same procedures,** in the command's process or in the waiting standby's. The command tries the studio's other home first, because a commit from
a stopped home leaves the acting agent stale. That can delay it by 4 s if no home listens, and by 45 s if one listens and does not act. We rejected letting a standby
store a request whenever it has no agent: during a takeover, a widening would then fail instead of waiting. Only the acting home may record a scan, so the style commands [take another route](bugs/style-commands-need-an-agent.md).

**A home that lacks records reports only its uncommitted ones,** applied to the coordinator's consent. It stays cautious itself. Two wrong guesses:

- Intersecting after each record kept a join from sharing again after an unconfirmed `studio leave`.
- A removal ends approvals and terms without a record, so a join must repeat the home's. An end-to-end test found that, and the property test did not, as it had no joins then.

**Missed restrictions are found by reference.** New fields in the digests would need feature level 5, because nodes discard unknown ones. Entries with reserved names, which list record IDs, work at level 4 too.
A hash of a private style's name would have revealed it to a dictionary attack, so a stale home forbids offline use for all private styles until the record arrives. Release 2f407166 reads such
a precaution as a permanent restriction of all styles, which is safe.

**A narrowing that does not fit makes the style private.** A higher limit only moves the problem, and the nodes hold each consent in memory.

## Records that only repeat the coordinator

A stale home stores what it adopts from the commit point, because a rollback of the cluster can lose the original. As ordinary restrictions, those records harmed the complete home in both states:
uncommitted, they followed its later widenings, and committed, they made it stale. So did a scan that found a deletion which the complete home had already recorded.

| Option | Result |
|---|---|
| Store nothing, and apply the commit point | Rejected by reasoning: a rollback of the cluster would then undo a withdrawal that this home has seen. |
| A local record | Rejected by reasoning: it applies after every committed record, so the owner could never widen again. |
| End it when the missing records arrive | Precautions do that, but until then they were committed. A removal also narrows the consent without any record. |
| An insertion: a local record that gives them a position in the committed log | Chosen. Later decisions follow them, and no other home needs them. After a rollback to before that position they are uncommitted again. |

A scan is inserted only if it adds or deletes pairs of shared styles, and leaves each with the digest that the coordinator has. Inserting every scan of a stale home would complete the recovery in
another home, but the complete home would then seem current although it lacks a hold or a private pair, and could share that pair. A scan's deletions are reported before its additions, so one with both is committed too.
The first version passed its unit test and failed on real processes, where a new pair first waits for its decoding in a record of its own. That record is now inserted too.

## The property test

It now has named styles, lists at the size limit, replaced styles, holds of additions, pauses and bans of single styles, and checks that no confirmed widening ends without a command.
On 2f407166 it failed within the first 7 sequences for each of 7 seeds, always first on a lost offline ban. On the new code it found five more faults, after 46 to 3,671 sequences:

1. A stale home that shared a secret style dropped its ban from the digests.
2. A merge could add a widening without the later narrowing, and an unchanged commit point was not compared again. The oracle had also demanded that of a home that was not synchronized.
3. A ban on all styles hid that of a single one, which an allowance for all then ended.
4. A precaution for unknown styles exempted one that had been shared since.
5. A stale home's scan of a private style ended a hold that it lacked. Now only an owner's command ends one.

It also fails if one removes the size limit, the precaution for holds, the end of an inherited allowance or the rule for a stale home's report.
The last runs passed 12,000 sequences. The oracle makes no claim on a widening while any home has an uncommitted restriction of the consent. An adopted narrowing counts as one only after a rollback.
The test also has joins, with and without an uncommitted leave, and deleted pairs.

## Cost of a decision

`Derive` reuses the consent after each record from the previous policy, and consents share their unchanged styles. With 15 styles of 40 studios, the tester's script measured 61 ms of CPU time per change at first and 70 ms after 300
changes, on a loaded host. The tester had measured 66 and 400 ms. `Derive` still visits each record's ID, so the cost is not strictly constant.
