# A join after the loss of profile.json undid an unconfirmed withdrawal

operator10/04, found by an independent tester (a model).

- **How it showed.** A style was withdrawn offline, and `profile.json` was then damaged. The join failed without advice until `credentials.pem`
  was moved away. It then shared the style again, and another studio received it.
- **Cause.** Without a readable profile, the join took the coordinator's consent, although `sharing-pending` showed an unconfirmed change.
- **Fix.** The join applies the restore's rule, `consent.BuildWithdrawnSharing`. Only the list that the owner states for the default style
  is shared, after approval. `sharing-pending` stays, so the agent sends the result. The refusal names both remedies.
- **Rejected, untried.** A join that accepts a key without a profile. A restore is the better repair, and needs no invitation.
- **Cost.** If the lost change was a wider consent, the owner must share the named styles again. Unfinished mixes with those styles can fail
  permanently (review10-join/06, found by an independent tester, a model). That is intended, because the lost change may have been their withdrawal.
  The warning and the documentation state it.
- **Test.** `TestJoinWithoutAProfileWithdrawsNamedStylesOnlyAfterAnUnconfirmedChange`.
