# `style add` without an agent left the deposit of moved pairs

Found by an independent tester (a model), in an unreleased change.

- **How it showed.** With the agent off, the owner moved a client's pairs into a subdirectory and ran `studio style add` on it. The command succeeded, and a partner's first mix then drew the client's mark.
- **Cause.** A stopped home matches photos with its log by path, so it found no pair that a shared style had lost.
- **Fix.** The command ends all deposits there.
- **Cost.** Partners cannot use the other styles until the agent runs again.
- **Test.** `TestDefiningAStyleWithoutAnAgentEndsTheDepositOfMovedPairs`.
