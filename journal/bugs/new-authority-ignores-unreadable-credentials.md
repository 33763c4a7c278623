# A new authority ignored a home with unreadable credentials

A lead of an independent tester (a model), reproduced on the real binary.

- **Symptom.** After one restore, `cluster restore --new-authority` with a damaged `profile.json` in the home exited with 0 and continued at mix
  number 60,000, as the first restore had. With the intact home it continued at 110,000.
- **Cause.** Any failure to open the credentials counted as "no home". The restore count in the home's revocation list was lost, and the
  rosters of other authorities were not recognized.
- **Fix.** The restore reads only the key pair and the revocation list (`pki.ReadCertificates`), and fails if one of them cannot be read.
  Refusing every damaged home would have blocked a restore whose only key lies beside a damaged profile.
- **Tests.** `TestNewAuthorityCountsTheRestoresOfAHomeWithADamagedProfile` and `TestNewAuthorityRefusesAHomeWithUnreadableCredentials`.
- **Cost.** None.
