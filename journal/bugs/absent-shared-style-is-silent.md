# A shared style whose directory was gone raised no problem (studio/10)

- **Found by** an independent tester (a model).
- **Symptom.** Partners' mixes waited, the agent's state was `ready`, and the owner's hook got no event.
- **Cause.** `FindProblem` looked only at the styles of the latest scan.
- **Fix.** It also reports a named style that is shared and absent. An absent or empty default style beside named ones is
  normal, so it is reported only while a live mix needs it.
- **Test.** `TestOwnerControlsWhichPairsEnterASharedStyle`, `TestAbsentDefaultStyleIsAProblemWhileAMixNeedsIt`.
- **Cost.** After deleting a shared style for good, the owner must also stop sharing it. The message gives the command.
