# The lease after a rollback

[The lease](standby-lease.md) survived a rollback of the cluster only if its two homes stayed the same. Testers then revived a removed home, and made an
outdated one act alone. They also passed off a restored directory as its original, and read from an agent that had been replaced. The rule is now
that nobody accepts a state older than the one it knows.

## A lost addition or removal

| Option | Problem |
|---|---|
| The higher counter wins | The other home raises the new generation's counter with each report and address, and a roster has no counter. |
| Repeat the change with the existing actions | An addition needs an acting process, so the outdated home would have to act first. |
| The stored homes always win | An original that slept while its promoted copy added a standby would evict that standby. |
| **A home repeats the removal of a key that it has recorded, and an original repeats its addition** | It needs a new action, and so feature level 5. |

Each change leaves its author in the lease, so the author's key is valid in every history in which the change can be repeated. A chain of changes is repeated
by one author after the other. The action is refused once both homes have reported, because a stolen standby could otherwise evict a running agent. A promotion
without the reports leaves it open, until a standby is synchronized.

## Copies and rollbacks together

The first seeded test gives each seed either copies or rollbacks. With both in each of 300 seeds:

| Rule | Seeds that lose a write | Seeds that wait for a promotion |
|---|---|---|
| Any original reports for its key | 4 | 0 |
| The holder reports only beside its candidate | 0 | 20 |
| The same, or once the candidate follows it again | 0 | 0 |

With 1,200 seeds, the last rule lost no write, and 5 seeds waited. A rebuilt test waited in 4 traced runs, 3 of them in one run of 900 seeds, for two reasons:

- In one, a successor [waited for its own report](bugs/successor-waits-for-own-report.md), which needs no copy and is fixed.
- In three, the candidate was running, but another copy held the agent's only connection. The real agent gives it to the latest follower, and the simulation did not.

With both changed, `TestCopiesAndRollbacksTogether` passed 1,200 seeds. A candidate that stays off still needs a promotion, because it may have taken over.

In the traced waits of the second rule, the candidate was a copy that had not yet stored that it was synchronized, and so never reported. The holder withholds its report only
once it has seen two directories of the other home. Otherwise `standby list` would show a running home as unreported.

## A directory that is restored in place

| Option | Problem |
|---|---|
| Compare the stored lease's counter | Confirmed writes do not change it. The tester's case needs no update between the copy and the loss. |
| A digest of the content at the coordinator | A log entry per confirmed write. It is the only option that would detect a disk image. |
| Replace the directory ID at each start | A copy of a running home still passes. |
| **A second file that changes each second, and is intact if its modification and change times are equal** | It needs such times, which NTFS updates lazily. |

The last was built first. [A sequence that the standby publishes every 4 s](bugs/standby-image-takes-over.md) followed.

## Reads beside a standby that is out of sync

A round trip to the coordinator per read would be exact, and would slow every page while the standby is off. A promotion needs 10 s of silence and the owner's
command, so a confirmation covers the next 2 s instead. Hooks keep running without one, because they should report the outage.

## Witnesses

Letting the witness follow the lease is safe, and useless when it matters: the sets are frozen while a node is down. A studio's entry now holds both keys. Either
testifies, and the studio counts as having pinned a generation once both have, so a testimony still meets every recorded pin.
