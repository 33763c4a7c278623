# A restore held back the styles that were defined after the backup

review-consent/03

- **Found by** an independent tester (a model).
- **Symptom.** After a restore into the same home, a newer shared style had no pairs, and its mixes waited.
- **Cause.** The merge treated the backup's membership as equal to the home's, although it was an earlier state of it.
- **Fix.** A membership has a random ID and counts its writes. An earlier state adds only the pairs that the home lacks.
- **Rejected.** Trusting a home that has kept its key. Its record may have been removed and inferred again, or come from an older backup.
- **Test.** `TestRestoredEarlierMembershipHoldsNoPair`.
- **Cost.** Two fields in `identity/style-membership.json`.
