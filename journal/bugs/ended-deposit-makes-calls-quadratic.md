# After the end of a deposit, concurrent mixes each asked for every other's generator

**Found by** a tester (a model), on real processes.

**How it showed.** A requester behind 1 Mbit/s had 100 concurrent mixes with five partners. One partner paused and resumed. The mixes took 64 s and 6.2 MB, against 7 s and 0.85 MB.
With all five partners, they took 105 s and 11 MB, and a restriction failed as unconfirmed after 31 s.

**Cause.** No mix whose version has an ended deposit is a valid origin. Each run asked the coordinator about every running flight in turn, in over 15,000 calls.

**Fix.** A run trains by itself after three refusals, and asks for the newest flight after the first. Once it has a download slot, it takes another run's download if there is one.
With one partner, the mixes take 24 and 25 s, and 2.5 MB.

**Cost.** A mix trains again if only a fourth candidate would have been allowed.

**What remained.** With five partners, three runs still took 63 to 69 s, 7.3 to 7.9 MB, and a restriction that takes 26 s or fails. Completed downloads were only 0.65 MB of
that, and the rest is unexplained. Holding the slot of a cancelled download for 2 s gave 62 and 65 s, about 7 MB and restrictions of 22 and 25 s, so it was removed.

**Test.** `TestMixesThatMayShareNoGeneratorMakeFewCallsAndDownloads`.

## The rest

**Found by** counting the bytes of each call, on real processes. [The requester's link](../requester-link.md) has the table.

**Cause.** The node answered a call for an ended deposit with the whole replacement, and a restart of a mix's work discarded the downloads in flight. A restriction shared their connection.

**Fix.** A call names the deposit that it requires, each deposit has one download, and an overdue restriction moves to a second connection. With five partners, the mixes take 18 to 21 s and
1.35 MB, and the restriction 0.4 to 0.6 s.

**Tests.** `TestRestartedRunsShareOneDownload`, `TestRunsWithAReplacedDepositDownloadNothing`, `TestMixesWithAReplacementAskForNoGeneratorOfEachOther`, `TestRestrictionBypassesACongestedConnection`, and
`TestStartMixChecksTheCatalogueAndDeliversTheDeposits` for the node's part.
