# A preview was reported as deltas after a restore

consent/19 = history/03. Found by an independent tester (a model).

- **Symptom.** After a restore or the loss of `state/`, a cancelled mix that had received the style as a preview showed `deltas`, and
  one whose only delta had not committed showed `nothing`.
- **Cause.** A rebuilt record took its disclosure from the status, which counts only committed rounds.
- **Fix.** `MixUsage.head_members` reports stored heads. It is derived when a mix is read, so it needs no feature level and covers
  old mixes. The agent raises its record to that and to `accepted_bytes` when it copies the mix list, and each start
  copies the list again from the oldest stored live mix. A field in `MemberStatus` would have changed `Apply`, covered
  only new mixes, and cost bytes in every event.
- **Test.** `TestPreviewStaysReportedAfterLostState`.
- **Cost.** One more read of recent mixes per start. Studio store and backup version 3. A node of 178d49d does not report heads.
