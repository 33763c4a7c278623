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
  needs no rule.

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
- In the SPIN model, two lost enrollments make two majorities disjoint, and one does not. Studios that join after a recovery
  therefore do not count in `cluster status`.
- Both suspicions about rosters were true. A recovery lost the revocations that only another home had seen, and a returning node
  overwrote its roster of the lost history.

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
- An interrupted command keeps the cluster down until it is repeated. If one of its survivors is lost meanwhile, the repetition warns
  and fails unfinished mixes, even if nothing was lost.

## Size

Package `replica` and the command shrank from 10839 to 10661 lines without tests. Pins and witnesses add 644 lines elsewhere, so the
total grew. The estimate of 400 added lines for the whole design was too low.

## Still indistinguishable

All members of an earlier membership that return with old homes, and missing nodes that keep running. A retired member that recovered
the cluster alone and then lost its whole home also counts as having answered. The first pin that reaches such nodes stops them.
