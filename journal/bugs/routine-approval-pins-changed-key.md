# A routine approval pinned a changed key

consent2/07, found by an independent tester (a model).

- **How it showed.** The event and `studio mixes` were those of a routine request. `studio approve` then pinned the new key for all later mixes, and said that the mix still waited for approval.
- **Cause.** One call covered both decisions, and only the explanation named the key.
- **Fix.** `ApproveMix` refuses a changed key without `accepts_new_key`, which `--accept-new-key` sets. The page sets it only if its dialog has named the key. The event and the table name it too.
- **Also fixed.** `approval_expired` said "has not used" of a mix that had deltas from before its pause.
- **Test.** `TestChangedKeyOfARequesterNeedsTheOwnersApproval`, `TestChangedKeyIsAnEventAlsoAfterARoutineRequest`, `TestExpiredApprovalDoesNotDenyEarlierUploads`.
- **Cost.** A program that approves such mixes needs the flag. A studio that requires approval gets two events for such a mix.
