# A repeated recovery skipped the end of the lost history

load2/01, found by an independent tester (a model), and earlier a lead of another.

- **Symptom.** Two survivors of five could not reach each other's peer ports. The first `cluster recover` warned, committed its
  membership and elected no leader. Its repetition rightly found nothing more to lose. Afterwards the unfinished mixes continued
  from their rolled-back state, and the mix numbers did not advance. That would also revive a mix whose veto was lost.
- **Cause.** The state machine learned of a rollback from the term of the next leader's tick, and the repetition began another epoch.
  A command that preceded that tick could also get a used number.
- **Fix.** The rollback is a tick in the very entry that replaces the members (`MemberChange.Command`).
- **Test.** `TestRepetitionWithoutAWarningStillEndsTheLostHistory`.
- **Cost.** None.
