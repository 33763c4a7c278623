# A restored home joined with the used invitation and kept the lost machine's key

operator4/05, found by an independent tester (a model).

- **Symptom.** After a restore, `studio join` with the first invitation succeeded and said that the old machine's access had ended. The key
  was unchanged, so the lost machine still received a partner's style.
- **Cause.** `identity/enrollment-*.pem`, which makes an interrupted join repeatable, is in every backup. With it the join counted as a repetition.
- **Fix.** A restore installs none of these files. Every join in a restored home has a new key, so the coordinator refuses a used invitation.
- **Rejected.** Omitting the files from a backup: the releases' backups have them.
- **Cost.** A join that was interrupted on the old machine needs a new invitation on the new one.
- **Test.** `TestRestoredHomeDoesNotJoinWithTheUsedInvitation`.
