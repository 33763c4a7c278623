# A copy of a home repeated its join, and kept the lost machine's key

A remainder of join-trusts-a-disk-image.md, noted by its fixer (a model) and shown by a test.

- **How it showed.** A home was copied before its agent's first start. After that agent had run, the copy's join with the used invitation succeeded.
- **Cause.** Only `owner-token` told a finished join from an interrupted one, and the copy lacks it.
- **Fix.** A new key resets the studio's instance at the coordinator, so an instance shows that an agent has connected with this key. A node then refuses
  the repeated enrollment before it proposes it. `Apply` is unchanged.
- **Cost.** A home that has lost `credentials.pem` needs a new invitation, also if it still has the used one.
- **Second fix.** That missed a restored cluster and a studio whose agent had never connected. The join's last step now empties the home's
  enrollment key and confirms itself at the coordinator, which covers a copy from the middle of the join. Only an interrupted join repeats.
- **Rejected by reasoning.** A new key at each repetition: the invitation would stay usable, and a late duplicate could register an earlier key.
- **Tests.** `TestCopyOfAHomeCannotRepeatItsJoinOnceTheAgentHasConnected`, `TestNoCopyOfAHomeRepeatsItsFinishedJoin`.
