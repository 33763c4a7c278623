# `cluster renew` skipped the members that its home did not know

**IDs:** tools/01. **Found by** an independent tester (a model).

**How it showed.** A second copy of the home renewed three of five nodes and exited with 0.

**Cause.** It used the home's list of nodes, and the home's generation from before its first handshake.

**Fix.** It first asks the nodes for the members, which needs no leader and accepts expired certificates, and reads the generation afterwards.

**Test.** `TestOldCopyOfTheHomeRenewsEveryMember`. **Cost.** Up to 4 seconds more if a node is silent.
