# The upgrade took the event of a changed key for an approval

review-fourth/04

- **Found by** an independent tester (a model).
- **Symptom.** A mix that the owner had never approved received the style after the upgrade from 178d49d.
- **Cause.** 178d49d raises `approval_requested` for a changed key too, and the approval of another mix pins that key. The import then saw an event
and no wait.
- **Fix.** The event is no evidence if the stored mixes of the requester are sealed to different keys.
- **Test.** `TestUpgradeDoesNotTakeAChangedKeyForAnApproval`.
- **Cost.** An approved mix of such a requester that has no contribution yet is asked for again. The check needs the record of a mix with the earlier
key in the store.
- **Script.** The original expects the approved mix to continue by itself, and now fails its setup. A copy approves that mix again.

The finder's script also requires an approved mix to complete without another approval, so a copy that approves it again was run. An
independent tester (a model) found that copy as strict about the unapproved mix. The repeated approval is the fix's cost.
