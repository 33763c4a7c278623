# A deletion during a slow hashing kept its deposit for over a minute

- **Found by** a tester (a model), who measured 21 to 28 s on a fast disk.
- **Symptom.** A studio had 20,100 pairs, and hashed 100 new files of 400 MiB with 10 ms added to each read by `strace`. An edit ended the deposit after 75.5 s, and a deletion after 68.6 s.
- **Causes.** A period of hashing ended only after its last file. A listing's result was published after the following period, so a change waited for up to two. On a share,
  an edit waited for the interval of 30 s and then for a scan.
- **Fix.** A file is hashed in resumable steps of 1 MiB. The result is published before any file is read that cannot be a vanished one, by its size. Without change notifications, the
  interval is at most 20 s less two scans. The same cases take 11.5 and 11.8 s.
- **Rejected.** Publishing right after the listing, which would end the deposit of a touched or renamed pair.
- **Cost.** A large data set on a share is scanned half as often again, and almost continuously if a listing takes 10 s. New files of a vanished one's size still delay the result by one period.
- **Tests.** `TestHashingOfALargeFileIsInterruptedAndResumed`, `TestNewFilesDelayNoDeletionAndEndNoUnchangedDeposit`, `TestUnwatchedEditIsSeenWithinTheMaximumScanInterval`. The interval was not measured on a real share.
