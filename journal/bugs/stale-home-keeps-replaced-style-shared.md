# A partner kept drawing a style that a stale home had replaced

Found by an independent tester (a model). It is a regression of [an unreleased fix](recovery-makes-live-home-stale.md).

- **How it showed.** After the replacement of a lost machine, the owner replaced all pairs of a style with `--end-with-withdrawal`. The home showed it as private, but the coordinator still shared it, also after the owner's confirmation.
- **Cause.** No scan of a stale home narrowed the coordinator's consent, because the complete home may have shared the new pairs.
- **First fix.** That exception applied only to a style that was unconfirmed, and did not have the pairs that the studio last shared. This left stale-replacement: the commit point had one digest per style,
  which cannot tell such a replacement from one that the complete home has shared and added to since. One excepted style also hid the other replacements of its scan.
- **Second fix.** The digests have a sample of each shared named style: keyed hashes of 8 pairs. The exception applies to one style at a time, and only if that has a sampled pair. On real processes, with and without a
  new join, the partner stops drawing after a replacement, and keeps drawing if the directory has the lost home's later pairs and 5 more.
- **Rejected by reasoning.** Comparing the new pairs with the digest fails, because the scan that finds the old pairs gone removes that digest before the new ones are decoded. Withdrawing only after a join
  misses a restore that keeps the key. A generation in the digests misses a second replacement.
- **A wrong guess.** At first only the agent had the key, so a command in a stopped copy withdrew the live home's style. `TestRecoveryInARestoredCopyLeavesTheLiveHomeCurrent` showed it.
- **Cost.** Each commit has about 90 more bytes and the name for each shared named style. Samples are omitted first at the digests' limit. Without one, as after a commit by 2f407166, a stale home's scan withdraws
  a replaced style although the studio may have shared it again. So it does if all 8 pairs are gone.
- **Third fix.** A style that was first shared after the backup stayed shared if it was replaced before the restored home's first scan, because that home had no earlier pairs to miss. The report now withdraws a style
  that is private in the home if its first pairs there are disjoint from the sample. On real processes the partner stops drawing, and keeps drawing with the shared pairs. A directory that is only partly copied
  at that scan can be withdrawn too (partial-first-scan): with 2 of 90 pairs it was, in both runs on real processes. A minimum number of pairs would leave a slowly copied replacement shared, so none was added.
  See `TestKnownBugStaleHomeWithdrawsAPartlyCopiedStyle`.
- **Left (unsampled-replacement).** A recovery copy beside a live agent of 2f407166 withdraws a style that was replaced and shared again, as a copy of 2f407166 does. It did not after the live agent's upgrade.
  Keeping the style shared without a sample would bring back the leak. See `TestKnownBugRecoveryCopyWithdrawsAStyleThatHasNoSample`.
- **Tests.** `TestStaleHomeWithdrawsAStyleThatWasReplacedBeforeItsFirstScan`, `TestStaleHomeWithdrawsAReplacedStyleUnlessTheStudioSharesItsNewPairs`, `TestRepeatedReplacementHidesNoOtherOfTheSameScan`, `TestHomeWithoutAScanKeyKeepsTheSamples`.
