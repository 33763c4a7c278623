# Reports of lost mixes were shown as facts, and never expired (false-report)

Found by an independent tester (a model). A review of the code found the state's size and the taken number.

**How it showed.** After a restore, a faulty client reported mixes that had never existed. An owner who had never shared its style got the event `style_delivered` for each, and listed that studio as a holder.
A false report could also take the number of another studio's lost mix, whose report the owner then rejected. One requester could store 160 MB per generation, forever.

**Cause.** Only the requester vouches for [a report](restore-loses-delivery.md), but the coordinator stored the whole mix and added a permanent holder, and the owner stored it among its own records, by number.

**Fix.** The coordinator keeps six fields of a delivery, at most 2,048 deliveries of one requester (under 1 MB), for 90 days or the shorter retention of receipts. It adds no holder.
The owner keeps them in a table of their own, by requester and number. `studio uses`, `studio leave` and the page show them as the requester's statements.
The owner drops a report if no record of its log has ever shared that style with that studio. A restored or stale home drops none, because it may lack that consent.

**Cost.** A true report causes no event and only a notice in `studio mixes`, and its requester is not among the coordinator's holders unless a roster had it. An owner that stays off for 90 days misses it.
A home that was rolled back to a disk image together with the cluster drops a true report for a consent that both have lost.

**Tests.** `TestReportsOfLostMixesAreOnlyStatementsOfTheirRequesters` replaces the expected failure. `TestReportedDeliveriesAreBoundedAndExpire`.

**Later.** On real processes, `studio leave` printed the holders as "none", and then "Further studios that state so", which read as the opposite. It and `studio mixes` now use the words of `studio uses`.
`admin studio remove --json` printed an empty `reported_holders`, which only an agent fills. It omits that field again (`TestAdministratorAndOwnerCommands`).
