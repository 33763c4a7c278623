# Each added pair discarded the upload in progress

deposits/05, deposits/05b and stress/03, found by an independent tester (a model).

- **Symptom.** A round sent up to 8.6 MB, and at one pair a second nothing arrived.
- **Cause.** Every commit changed the token that an upload must name. The node dropped the refused body, and the agent sealed a deposit again.
- **Fix.** Only a restriction outdates a token, the node keeps an outdated body, and the agent repeats the same bytes. See [the design](../deposits-under-change.md).
  A new private sketch also aborted every upload until it had a fingerprint, and now only delays the next (`TestNewPrivateSketchesEndNoUploadInProgress`).
- **Cost.** A node holds a refused body in memory for up to 2 minutes.
- **Tests.** `TestOnlyARestrictionOutdatesAnUpload`, `TestBodyIsSentOnceAlthoughARestrictionOutdatesItsOffer` and `TestCommitDuringTheUploadOfADepositSealsNoOther`.
