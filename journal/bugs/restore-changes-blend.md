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

## Requests from below feature level 3

Their division is on no surviving disk, so it cannot return. Such a mix is now marked `unverified` in its status, its event, the list,
the page and `draw`, if the agent has neither its record nor an entry in the file. Refreshes inherit the mark. A request with one own
style carries a zero byte in `sealed_own_styles`, because the level alone does not show whether an agent of 178d49d sent it.

**Test.** `TestBlendFromBeforeLevel3AndAfterTheBackupIsMarked`, in place of the expected failure. The audit of promise 5
accepts exactly that byte.

**Rejected.** Refusing to train such a mix would cost every older mix of one style its generator. **Cost.** 3 bytes per request. An
older mix of one style is marked too after the loss of `state/`, because the agent cannot tell whether its file is complete.
