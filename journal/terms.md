# Terms of a style

## Problem

A designer requested a partner at 1%, exported the generator, and drew that style unmixed, without an agent, after the partner had withdrawn.

## Decisions

The options were reasoned, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where terms live | In the style's consent. Stricter terms are then a restriction and weaker ones a widening, so the log, restores and stale homes need no new rule. | The catalogue entry, which a stale home would publish again without them |
| What binds a generator | A copy in the mix's immutable spec. Stricter terms drop the partner from a live mix. | The mix's status, updated while it runs: a download and the event with the stricter terms have no order at the requester |
| An export with a largest share | Any term forbids the export. | A limit in the file's metadata, which anyone can edit and Python ignores |
| The end of a use | The requester polls the catalogue entries of those partners, stores the answer, and draws again once the style is shared again. | A permanent end needs a record at the coordinator for as long as any generator exists. Asking at each drawing fails offline. |
| A default blend that exceeds a limit, as after another member's drop | The own style takes the excess. | A refusal, which would leave a `partial` mix without a blend that draws |
| Agents that cannot enforce terms | A request must set `enforces_terms`. | The protocol version, which any program with the Go client also has |

A request to the local API without `terms` keeps them, so a script for the previous release cannot remove them by accident.

## Limits

A generator of another partner in the same mix was shaped by the withdrawn style's part of the mean, and still draws. An agent that stays
offline never learns of a withdrawal.

## Credit

A requester reports each day's totals per style, and the coordinator keeps the larger of the stored and the reported value. Increments with
a batch ID would be exact after a rollback of the home, but the coordinator would have to remember every ID that a backup or a standby might
repeat. A counter in the mix's usage would have no dates, and would
expire while the generator still draws.

At first, the uses after a rollback of the home did not count until they exceeded what that day had before, so an export could go unrecorded.
Each process now reads the stored total before its first report of a day, and adds what its home lacks. Returning the previous total from the
report itself would save a call, but after a lost response it counts the report twice.

A revoked holder is found when the owner asks, by a number per ended key. A notice per owner, written at the revocation, would scan every
studio's holders inside one log entry.

## Recoveries

`internal/studio/terms` runs real agents through a restore of an older backup, a new join, a takeover, a promotion and a restore of the cluster, as
the owner and as the holder. Terms and held pairs survived each. Besides the credits above, the tests and a tester (a model) found:

- The status of a partial mix gave the requested shares, although its sketches have the limited ones. A request without weights was refused.
- A restore of the cluster lost the counts of mixes since its backup, and also the sketches and exports of a holder that no backup or roster named.

In each generation, a requester now counts the mixes of the last 40 days in its records and reports those totals. A second stored counter
would need a synced write per mix, and could count a mix twice after a takeover. The coordinator's own increments and the larger-value rule
would lose a mix that ends between the count and its report, so the requester counts again until nothing has changed for 2 s.

A restored cluster accepts a report for any style that is shared with the reporter. Without a restore it still requires a delivery, which limits the
rows that one studio can write. An unnamed holder of a style that has since been withdrawn stays uncounted.

A crash still loses up to 2 s of sketches, but no export, which is synced before its response. Syncing each drawing call took 1.7 to 3.1 ms (3 runs
of 200 calls, two styles with 40 days, on a loaded host). It would also make each move of a page's slider wait for the disk, the store's
other writers and the standby, so it was not adopted.

## What remains of a withdrawn style

The other generators of a mix were trained against an average that had the withdrawn deposit (R5). `internal/lab/withdrawnshare` trains a mix of three twice, with a marked
third member and with a substitute, and regresses the change of the remaining partner's sketches on that of the third's. The styles are synthetic, with 1,000 pairs each.

| Pixels | Cohorts | Share of the withdrawn style | Mark in its own sketches | Largest change of that area in the remaining ones |
|---|---|---|---|---|
| 16 | 10 | 0.0 to 3.3% | 0.72 to 0.92 | 0.013 |
| 32 | 10 | -0.1 to 1.4% | 0.76 to 0.87 | 0.004 |
| 128 | 3 | -0.1 to 0.0% | 0.81 to 0.89 | 0.001 |

So the influence exists, and draws neither the style nor the mark. Live rounds, 256 pixels and real photos were not measured. Ending every partner's style with one withdrawal would be
simple, but one studio could then end the styles that others still share, and a mix could not draw until its refresh. R5 is therefore listed as a limit.
