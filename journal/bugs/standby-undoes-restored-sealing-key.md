# A standby undid the sealing key that a restore had returned

Found by an independent tester (a model).

- **How it showed.** A studio joined without its backup, added a standby, and restored the backup later. Each partner still had to accept a new key. Without the standby, none had to.
- **Cause.** The agent's stop for the restore handed over. The successor replaced its unused key only with a keyring that lacked it, but the restore had kept it as a further secret.
- **Fix.** An unused key yields to any keyring that begins with another key.
- **Test.** `TestSuccessorTakesTheKeyThatARestoreHasReturnedToTheOtherHome`.
