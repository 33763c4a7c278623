# An earlier removal deleted a later upload

- **Found by** an independent tester (a model).
- **Symptom.** A photo that was uploaded again on a promoted standby vanished when the first home returned.
- **Cause.** An unchanged record was not written, so it kept its old version.
- **Fix.** Each upload is a write.
- **Cost.** A repeated upload moves the photo to the end of the list.
- **Tests.** `TestRepeatedUploadSupersedesAnotherHomesEarlierRemoval`.
