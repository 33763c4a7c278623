# Looser terms applied to a deposit that a stricter style had shaped

A tester (a model) read it in the code. A test of the state machine reproduced it.

- **Symptom.** A gray style's training can start from another style. After the owner had removed the first style's terms, a mix got its deposit without the
  parent's terms, until the agent ended that deposit. An agent that stopped in between never did.
- **Cause.** Only the agent compared the two styles, after the commit.
- **Fix.** From feature level 5, the command that changes the consent ends each deposit with a parent of stricter terms, and an upload of one is refused. A longer list
  and a dropped approval need no such rule, because the agent must first send a key or a deposit.
- **Test.** `TestLooserTermsEndADepositThatAStricterParentHasShaped`.
