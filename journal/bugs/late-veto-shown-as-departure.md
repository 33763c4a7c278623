# A veto that came too late was shown as a departure

consent2/09 shows this bug with a link that fails after the head was sent.

Under load with faults, an independent tester (a model) counted 3 of 430 vetoes that exited with 0 and dropped nobody. Those records were not kept.
A further run of that load had 119 vetoes, each of which dropped its studio, and no upload after any.

- **When it happens.** By the code, `studio veto` succeeds without a drop only if the coordinator does not answer within 5 s. The veto is then stored,
  stops the uploads (F4), and is repeated until it is answered. The mix can end first: it is cancelled or fails, or it completes with a head that
  had been delivered. That exit code is right, and no agent can stop a completion while it is cut off.
- **What was wrong.** Afterwards `studio mixes` said "left after N rounds" of a mix that was complete with the studio's style. A repeated veto of
  that mix succeeded again while the coordinator was unreachable.
- **Cause.** Both took the stored veto for its effect.
- **Fix.** The list and the mix's explanation say that it ended before the veto. A veto of a mix that is known to have ended with the studio is refused.
- **Test.** `TestVetoThatArrivesAfterTheEndIsReportedAsTooLate` and `TestStudioHasNotLeftAMixThatEndedBeforeItsVeto`.
- **Cost.** None.
