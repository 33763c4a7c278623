# A restored studio completed a mix with another blend

agent/01, found by an independent tester (a model).

**Symptom.** A mix of two own styles and a partner, requested after the last backup, returned as `complete` with the second own
style's share given to the first.

**Cause.** Only `identity/own-styles.json` held the division of the requester's share, and a missing entry meant one style.

**Fix.** From feature level 3, the request carries the division, encrypted under the studio's sealing secret, so the mix returns
with its blend. Without that secret the heads are unreadable too: the mix gets no generator, and a refresh is refused.

**Test.** `TestBlendThatIsNewerThanTheBackupReturnsOrIsReportedAsLost`.

**Rejected.** A digest or a flag detects the loss, but cannot repair it. A field in every request hides which requests are
divided, but a studio without its key could then refresh none of its mixes. **Cost.** Such a request has at least 156 more bytes,
and shows nodes and members that its share is divided. A mix that was requested below level 3 still depends on the file.
