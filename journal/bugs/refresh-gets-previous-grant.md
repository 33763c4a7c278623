# A refresh got a partner's previous drawings through a grant

Found by an independent tester (a model), who read the publisher and then showed it with real processes behind a proxy.

- **Symptom.** A partner without offline use, or with required approval, had served a mix and then added pairs. A later refresh completed with the previous revision:
  4 of 16 at a round trip of 400 ms, and 3 of 16 at 800 ms. With standing deposits it was 0 of 24, and with the fix 0 of 54. Release 2f407166, which has no grants, fails 4 of 24, because
  its refresh waits only for the published revision.
- **Cause.** A step of the publisher lists the bases, waits for `ListDeposits`, and only then reads whether a refresh's update has ended. If it ended during that call, the plan had the
  old base and a ready refresh. An upload reads the base again and stops. A grant did not, and the coordinator takes any deposit that is granted.
- **Fix.** A refresh is granted only a deposit of the style's present revision. Otherwise it takes the upload's path.
- **Cost.** While pairs keep arriving faster than they are trained, each refresh has its own upload, as in 2f407166.
- **Test.** `TestRefreshIsGrantedNoDepositOfAnEarlierRevision`.
