# Commit points

A restored or copied home could undo its owner's withdrawal, because nothing told it that it was behind. The coordinator now orders each
studio's decision records, and an upload names the point at which the agent checked it. The open question was the size of the committed IDs.

| Option | After 3,650 daily records | Why not |
|---|---|---|
| All IDs | 29 KB per studio, computed; also in each roster | Unbounded. 10,000 studios would make a roster of 290 MB. |
| A counter per home | 16 bytes | A copied home continues the same counter with other records. |
| A counter per process | Up to 44 KB, computed for daily restarts | No smaller. |
| Only a chain hash | 40 bytes | A home that is one record behind learns nothing, and repeats restrictions that the owner has since lifted. |
| **The last 1,024 IDs and a hash of the rest** | Under 8,500 bytes, and under 320 in a roster, which lists 32 | Chosen. `TestCommitPointStaysSmallForTenYears` has the sizes. |

One function, `ExpandIDs`, lets a home prepend the IDs that it knows, and lets a restore join a roster's log to the backup's. The cost: a copy
that is more than 1,024 records behind, or 32 after the restore of a much older backup, commits its restrictions again. That only narrows.

- **Restrictions also use compare-and-swap.** Intersection would commute, but the digests that come with them do not.
- **The token is the generation plus the sharing revision**, so checking an upload reads nothing from the store.
- **A roster with a log raises a restored cluster to level 4 in the restore's own entry.** Otherwise a backup from before the upgrade would admit
  old copies until the leader's raise.
- **Limit.** A recovery that loses a studio's first commit, and has no roster with it, admits its older agents until the upgraded one reports.

## A private requester

A studio that shared with none uploaded deltas whenever its own designer requested a mix. Refusing such mixes would break the main job. The
coordinator derives `is_private` from the consent, and the request only allows it, so a withdrawal in the middle of a mix takes the same path.
The agent also checks its own consent, and pauses until the coordinator agrees. An external model has no teacher to draw the requester's style.
Its owner allows such a mix by sharing the style, with approval if partners should not use it. A separate switch would have been a second
consent that no list shows.

## Holders

Rosters listed holders without styles, so an agent either hid or over-named them after a restore. One entry per delivery is unbounded. One per
holder and style lets a later mix hide a lost one. The key therefore also has the range of the mix number, which each restore changes.
Deliveries below level 4 have no style, and are named for every style.
