# A style command stored nothing while new files were hashed

Found by an independent tester (a model).

- **Symptom.** `studio style add` had done nothing after 45 s, and a partner drew the pairs that it was to make private.
- **Cause.** A scan held the decisions' lock for the whole hashing, and each command began with a complete scan.
- **Fix.** A scan passes the lock on after each 10 s of hashing. For a command's own scans, a file without a hash is unreadable, for which membership already has rules.
  Only writing the definition was rejected, because the log would lack the lines that it has taken from other styles.
- **Cost.** `style release` is refused until the hashing ends. A `style add` that
  holds single photos of a private list needs their hashes: it writes its definition at once, and then waits, and so do later commands.
- **Test.** `TestLongHashingDelaysNoRestrictingCommand`.
