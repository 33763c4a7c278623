# After a rename that changed only the case, the form showed a shared style as private (review10-page/05)

- **Found by** an independent tester (a model).
- **Symptom.** The form of `maria` shared `Maria` with all, and returned to "No other studio".
- **Cause.** The page compared names exactly, and `SetSharing` with `MatchName`.
- **Fix.** The form follows the only listed style whose name differs in case or normalization, and keeps an unsaved edit.
- **Cost.** None known.
- **Test.** `TestSharingFormFollowsARenameThatChangesOnlyTheCase`.
