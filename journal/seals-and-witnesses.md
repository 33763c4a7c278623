# Seals, pins and witnesses

## The problem

After `cluster recover`, retired nodes served their old history unless a survivor answered within 2.5 s, and then lost what they had
acknowledged. A majority's recovery only waived the missing nodes' reports for 30 s, and each hole in that got another record or
condition. The cluster test reproduced the loss with two nodes that had suspended the survivor. No rule among the nodes can help: what
they hold and hear equals an ordinary restart. But a majority of the studios cannot miss a recovery that a majority has seen.

## Options

| Option | Result |
|---|---|
| A longer wait | Fails at any length if the survivor is stopped. |
| Seals alone, with the 2.5 s wait | 34 of 60 seeds lose a write. |
| Seals and one witness | 7 of 60 seeds lose a write. |
| Seals and a majority of witnesses | 4 of 10,000 seeds lost a write, for the reason below. |
| The same, and retired nodes name their former peers | 0 of 10,000 seeds, with 42,035 recoveries, 13,303 interruptions and delays of up to 10 minutes. Chosen. |

Three further choices were reasoned, and their alternatives were not built:

- **Nodes sign the generation, not the administrator.** That also covers growth and earlier recoveries. A stolen node can sign any
  generation, so a pin yields once its signer is revoked. A restore revokes all signers, so the generation needs no restore sequence.
- **The generation travels in the TLS handshake,** like the revocation lists. Every client is covered, without another round trip.
- **The pin has its own file, outside backups,** so a restored home abstains. Only the studio's own key pins and testifies, so a standby
  needs no rule. That left a successor without a voice, and [both homes now count](bugs/successor-is-no-witness.md).

## What failed

- We assumed that a node needs no witness if every member answers. But a node that had joined only the lost history could recover the
  cluster a second time. The first survivor did not know it, saw no silent member, and served. Neither model has such a node, and the
  first 6,000 seeds missed it.
- A restarted survivor ranked another history against the membership that it had replayed so far. In 1 of 500 seeds, the survivor of an
  earlier recovery thus made it set the only current data aside. A node now ignores every epoch below one that it knows.
- A pin of a later promotion must stop only serving, not voting. Otherwise agents could fence both followers just after the leader's
  crash, and no election could commit the promotion on them.
- A sealed suspended node stays sealed while the others serve, so `cluster recover` must also run beside a leader. It seals, and then
  plans again from the frozen logs.
- We first counted a majority of whichever studios a node's log held. The next section says why that was unsafe.
- Both suspicions about rosters were true. A recovery lost the revocations that only another home had seen, and a returning node
  overwrote its roster of the lost history.

## Changing witnesses

A suspended survivor can lack any number of joins and removals. With witnesses a, b and c, the status reported a pinned recovery after a and
b. The retired nodes had also enrolled d and e, so c, d and e released them. Two lost revocations did the same, and so did one replaced key
whose old home still ran. A node with an old disk also counted its own old witnesses.

| Option | Result |
|---|---|
| Leave later studios out of the status | Built first. It does nothing about the studios that only the retired nodes know. |
| Witnesses in the Raft membership | Not built. Every join would be a member change, which conflicts with an administrator's and stops a lagging node from serving. |
| One studio per step | Not built. It is as safe as the next, and takes 1,000 steps for 1,000 studios. |
| Two sets that advance once all members have stored the last step | Chosen. Any change takes two steps. |

The model loses a write without the wait for all members (35,945 states), with only the newer set (18,572), and with a node's own step
(433,291). With all three it is safe (557,544 states with a lost pin). The cluster test has a removal for each, and one for the keys.
It passes 10,000 seeds with 42,379 recoveries, 13,447 interruptions, 59,181 enrollments and 6,428 revocations.

## What an independent review found

- The simulated test of retired nodes asserted nothing about witnesses in the seed that we traced. Its short suspension delay let the
  stopped survivor resume, so the retired nodes waited for its report. It now requires that they wait for the studios.
- The cluster test had repeated any refused command up to 50 times. Without that, 5 of 10,000 seeds failed: a late heartbeat made one
  survivor refuse after another was sealed. Only the check before the first seal now refuses a changed log. In 9 more seeds a late
  announcement retired a survivor after the plan was shown. That refusal is right, so the test accepts it and that of a late ping.
- An unfinished seal warned if any of its survivors was lost. It now keeps each set of voters, and warns if most of one are lost.
- The command succeeded after 30 s beside a survivor that had not heard of it, and its repetition said that no recovery was needed.
- A revocation missed a certificate of a generation that a recovery by 178d49d had lost, because that stored no time. Without a time, the
  sequence now rises by 1,000.
- A level 2 log can still replay differently from two checkpoints, because 178d49d stored no timers. The state hashes stop such a node.

## The cost in availability

Seconds until the cluster serves, with 3 nodes and 3 awake studios as processes on loopback and an almost empty store. Each release
ran three times, alternately.

| Event | 88e3997 | Now |
|---|---|---|
| All nodes restart | 0.3 to 0.4 | 0.2 to 0.4 |
| One node restarts beside a suspended one | 0.7 | 0.1 |
| Both active nodes restart beside a suspended one | 0.8 | 2.7 |
| `cluster recover` with two of three nodes | 0.3 to 0.4 | 0.4 |
| The missing node returns, until it votes | 0.3 | 0.6 to 1.1 |

- The third row has no bound while most studios sleep. It then needs them in turn, the suspended node, or `cluster recover`.
- A returning node now always copies a snapshot, so the last row grows with the store.
- An interrupted command keeps the cluster down until it is repeated. If most of its voters are lost meanwhile, the repetition warns
  and fails unfinished mixes, even if nothing was lost.
- The witnesses are frozen while a member is down. A studio that joins meanwhile cannot end a wait, and one that is removed or gets a new
  key counts as asleep. Removing the dead member ends that.

## Size

Lines of Go without tests and generated code, by `wc -l`:

| Files | 88e3997 | Now |
|---|---|---|
| Package `replica` with its subpackages, and the files named `*recover*` in `admin`, `adminserver` and `cli` | 10,839 | 10,727 |
| Pins, witnesses, lost versions and repeated revocations in other packages | 0 | 861 |

The goal of less code is missed by about 750 lines. The estimate of 400 added lines omitted the agent's calls, the signed announcement
and the changing witnesses. No rule can go: removing any one loses a write.

## Still indistinguishable

All members of an earlier membership that return with old homes, and missing nodes that keep running. A retired member that recovered
the cluster alone and then lost its whole home also counts as having answered. A studio's whole home from an older disk
image testifies with its old pin. The first pin that reaches such nodes stops them.
