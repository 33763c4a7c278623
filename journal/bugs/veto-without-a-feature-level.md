# A veto without an agent left the deposit in use at level 4

- **Found by** one failure of `TestVetoBesideAStandbyEndsTheDepositAtLevel4` under load. It was first taken for a timeout on a slow host, and the test was
  made to repeat the veto. But the other tests of that process had kept running, and the veto had taken 7 s.
- **Cause.** Below level 5, a studio with a standby cannot leave a mix without its agent, so the veto ends the deposit instead. The command read the level from
  its client, which has 0 until the session's first message, and took 0 for level 5. If the response of `GetMix` overtook that message, or the coordinator was
  unreachable, the veto ended no deposit, and its drop was fenced for 5 s. It was reported as unconfirmed. A delay of 300 ms before that message
  reproduced the failure and its wait.
- **Fix.** Without the client's level, the command uses that of the mix, which is a lower bound. Taking 0 for level 4 would have ended a deposit, and
  sent no drop, in the same race at level 5. The test no longer repeats the veto.
- **Test.** `TestVetoWithoutASessionEndsTheDepositBesideAStandbyOnlyBelowLevel5`.
- **Cost.** Such a veto of a mix from before an upgrade to level 5 ends the style's deposit, although a drop would do.
