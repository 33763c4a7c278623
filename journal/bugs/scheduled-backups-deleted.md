# A removal or a restore deleted the scheduled backups

**IDs:** operator/18, membership/05 (K1), operator/14. **Found by** an independent tester (a model).

**How it showed.** Removing a studio with unsealed heads left each node one backup. So did a missing `NODE.erasures`, and the start of
a restored cluster in the same directory. After `--new-authority`, the status reported the old cluster's backup as current.

**Cause.** The scheduler deleted whenever two counts differed, and took every file with its node's name for its own.

**Fix.** A node owns only the files that its key decrypts, which needs no clock and no marker. After an erasure it rewrites each of
them without the removed studios' rows, so a wrong count costs only a read. It renames the roster of an earlier node instead of
replacing it. Letting the heads age out was rejected, because docs/security.md promises their deletion.

**Tests.** `TestRemovalErasesUnsealedHeadsFromBackupsAndDeletesNone`,
`TestNodeIgnoresTheFilesOfAnEarlierNodeOfItsName`. They replace `TestErasureReplacesTheEarlierBackupsOnce`, which
asserted the deletion.

**Cost.** The backups of a former node stay until the administrator deletes them. An erasure reads each backup twice.

Both finders' scripts wait for exactly feature level 2, so copies that accept a higher one were run. An independent tester (a model) found
them as strict, and both still fail on 178d49d.
Such copies pass again after 669826f, and fail on 178d49d.
