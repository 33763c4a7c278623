# `chmod -R` or a hard-link backup of both homes stopped the studio

Found by an independent tester (a model).

- **How it showed.** After `chmod -R`, `chown -R` or `cp -al`, a home took itself for a copy at its next start. With both homes affected, neither acted until a promotion with `--accept-loss`.
- **Cause.** The directory ID and the [stamp](home-restored-in-place.md) depend on change times, which every change of attributes updates.
- **Fix.** On Linux, a running home stores its ID as an alias of the changed one, unless the file or the stamp was replaced. A stopping home leaves a new directory whose entry names the ID, and
  has a modification time that follows from that directory's birth time. The next start accepts that ID and removes the directory. Otherwise the earlier rules apply.

| Rejected | Why |
|---|---|
| The birth time of `directory-id` as the ID | It changes the ID of every upgraded home, and a hard-link copy shares it. |
| A file as the marker | A restore by hard links returns it with its own birth time. |
| Replacing that directory each second, which also covers a crash | Built. The first `cp -al` of a running home failed, because the temporary name vanished. |

- **Left.** Attributes that change between a crash and the next start still make a copy. So do those on macOS, where programs can set a birth time, and on file systems without one (changed-attributes).
- **Test.** `TestOnlyCopiesAndRestoresChangeTheDirectoryID`.

A later review ran `mv`, `chown -R`, `cp -al`, `cp -a`, `cp -r`, `tar` and five forms of `rsync` on real homes, after clean stops and crashes. Every restore counted as a copy, and every merge afterwards was complete.
It found no simpler rule. After a crash, `rsync -a --inplace --delete` from a backup of the same run leaves the inodes and birth times, sets earlier modification times that nothing in the home contradicts, and updates the change times,
so the home's files cannot tell it from `chmod -R`. Only a sequence at the coordinator could, which the agent would have to raise for its writes.
