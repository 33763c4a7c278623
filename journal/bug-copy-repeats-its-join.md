# A copy of a home repeated its join, and kept the lost machine's key

A remainder of bug-join-trusts-a-disk-image.md, noted by its fixer (a model) and shown by a test.

- **How it showed.** A home was copied before its agent's first start. After that agent had run, the copy's join with the used invitation succeeded.
- **Cause.** Only `owner-token` told a finished join from an interrupted one, and the copy lacks it.
- **Fix.** A new key resets the studio's instance at the coordinator, so an instance shows that an agent has connected with this key. A node then refuses
  the repeated enrollment before it proposes it. `Apply` is unchanged.
- **Cost.** A home that has lost `credentials.pem` needs a new invitation, also if it still has the used one.
- **Limits.** The repetition succeeds, and keeps the key, at a node of an earlier release, and while no agent has connected since the join or since a
  restore of the cluster. An interrupted join must stay repeatable, and looks the same. This is the known issue repeated-join, with the expected
  failure `TestKnownBugCopyOfAHomeRepeatsItsJoinAfterARestoreOfTheCluster`.
- **Test.** `TestCopyOfAHomeCannotRepeatItsJoinOnceTheAgentHasConnected`.
