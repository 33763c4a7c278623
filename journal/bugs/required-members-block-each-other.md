# Two late members of a plan without heads blocked each other

load6/03, found by an independent tester (a model).

- **How it showed.** Two of five members missed all rounds but the last, and then ran at different times. Each was on standby while it
  ran. The absence timeout dropped both, and the mix ended `partial`.
- **Cause.** One unavailable required member counted as an unreachable quorum, which puts every available member on standby.
- **Fix.** Members are on standby only if the round lacks its quorum. Otherwise they deliver, and the round keeps their deltas while the
  mix is `waiting`. Required members exist only from feature level 3.
- **Rejected.** Expecting only the required member: its delta starts the deadline, and a round without a quorum is then refused.
- **Cost.** Such a `waiting` mix trains its last round outside the requester's limit of running mixes.
- **Test.** The script `plan_without_heads` of `TestScripts`.
