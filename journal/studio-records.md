# Where a studio keeps its records

## The problem

A home had 33 kinds of state file. Each had its own reader, its own check for damage and its own rule in a restore, and the guide
listed 19 cases of restores. Five kinds existed only so that single facts of a mix survived the loss of `state/`: its end, its
highest shown version, its deletion, its own styles, and the request of a local mix. The agent rebuilt records from them, and six
known issues came from facts that they lacked.

## Options

| Option | Outcome |
|---|---|
| All records in the Pebble database in `state/` | Rejected. Owners may delete `state/`, which would cost every decision and account. |
| Move that database to `identity/` | Rejected. `identity/` may be lost too, and the held pairs used to return from `state/`. Rounds would write to the volume of the keys. |
| A second Pebble database for the records | Rejected. It has the same single copy. Pebble also writes a new log and manifest at each start and ends the process on a full disk, so no withdrawal could be stored then. |
| Tables in memory, with one append-only file in each directory | Chosen |

Only the chosen option was built. The others fail a requirement, so they have no numbers.

The records of any two stores merge by key: the higher version wins, and a deletion leaves a tombstone. A restore needs that rule
anyway. Applying it to the home's two files at each start makes the loss, the damage or the rollback of either harmless, with no code
that decides which is newer. A version is the time, but at least one more than the record's previous version, so a wrong clock
affects only keys that two homes have changed independently. Consent does not depend on it: the decision log is a table of
immutable records, which the coordinator orders.

A file has one line of JSON per batch, with a checksum. JSON has no raw newline, so a reader finds the next batch after damage, and no
user's text can imitate one. The file ends with 128 to 256 KiB of zeros, which only restrictions may use up on a full disk. A
copy-on-write file system does not honor that reservation.

## What stays in Pebble

The records of mixes, the rounds, the ledger and the events change with every round, and share one fsync with the upload. A table has
a **summary** of each mix, which is its whole record. It is written after the database's fsync and without one of its own, and skips
the rounds that nobody was shown. At the start it merges into the database by the rule of a restore. That replaced the five kinds of
file, and also keeps names and the counts of failed mixes, which they lacked.

A summary is written after its record is durable, not together with it. Otherwise a crash could leave a final summary whose events were
never stored.

Earlier releases' single facts cannot become summaries, because they lack the mix's request. The migration decodes them into one table,
which matters only if that release's database was lost before the upgrade.

## Backups

A restore used to guess whether the home or the backup was later, from common keys, a history of archive digests and the newest ledger
entry. Now it never asks. Two behaviors changed with that: a removal in a later backup also removes the account from an older home, and of
two blends with one name only the later remains.

Backups of earlier releases have no versions, and a plain union lost three of their rules. They enabled a model that the home had disabled by deleting
its file, so a home that continues the backup now takes only the models that it has recorded. An older home's styles replaced a later backup's, so the
record with more writes now applies. Two accounts of one name owned each other's mixes, so each side attributes its requests before the merge.

A token is bound to the fingerprint of the studio's key. A join therefore ends the tokens of a backup whether the restore comes before
or after it, which needed a marker file before.

A scheduled backup needs a key that the agent has. Storing the passphrase would give every backup to whoever takes the machine, and a
key file would be one more thing to lose with the disk. So the command creates an X25519 key, and each backup's header carries its
identity under the passphrase. The price is that the `age` command cannot decrypt a scheduled backup by itself.

Two ways to lose data shaped the retention. A new, empty home that gets the schedule before its restore would delete the lost machine's
backups, so a schedule deletes only the files of its own key. And backups that lack a lost generator would displace the last one that has
it, so the newest complete backup always stays.
