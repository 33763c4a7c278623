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
repeat. Totals can only be too low, by what one day had before such a rollback. A counter in the mix's usage would have no dates, and would
expire while the generator still draws.

A revoked holder is found when the owner asks, by a number per ended key. A notice per owner, written at the revocation, would scan every
studio's holders inside one log entry.
