# A style command stored nothing while new files were hashed

Found by an independent tester (a model).

- **Symptom.** `studio style add` had done nothing after 45 s, and a partner drew the pairs that it was to make private.
- **Cause.** A scan held the decisions' lock for the whole hashing, and each command began with a complete scan.
- **Fix.** A scan passes the lock on after each 10 s of hashing. For a command's own scans, a file without a hash is unreadable, for which membership already has rules.
  Only writing the definition was rejected, because the log would lack the lines that it has taken from other styles.
- **Cost.** `style release` is refused until the hashing ends.
- **Second fix (add-during-hashing).** A `style add` that holds single photos of a private list still waited for all hashes. It now hashes only those photos' pairs.
  Its new test showed a worse fault: a listed photo that no scan had hashed was not held at all, because the rule needed its earlier assignment. The command now names the
  private style itself.
- **Test.** `TestLongHashingDelaysNoRestrictingCommand`, `TestStyleWithHeldPhotosDoesNotWaitForOtherFiles`.
