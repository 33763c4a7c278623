# A mix ran without the required approval

consent/01 = history/01 = operator/16 = consent/20. Found by an independent tester (a model).

- **Symptom.** A mix that was requested while the coordinator lacked `--require-approval` (an outage, a cluster restore) received the
  style. Nobody was asked.
- **Cause.** Only the coordinator recorded the need for approval, once, at the mix's creation. The agent held a mix only until its
  consent was confirmed.
- **Fix.** The agent uploads for a style that requires approval only if `identity/mix-decisions.json` has an approval for the mix's
  genesis hash. Otherwise it pauses the mix, which tells the requester and raises `approval_requested`. When the owner
  turns the setting on, mixes of which both the agent and the coordinator record a delta are entered as approved. The
  first start after an upgrade enters the stored mixes that 178d49d would have run. Setting `needs_approval` in the
  coordinator was rejected: it would not help after a restore. Deriving the exemption from the contribution count was
  rejected too: a delta in flight would have released a mix that the owner had just been asked about.
- **Test.** `TestAgentRequiresTheApprovalThatTheCoordinatorLacks`, `TestRequiringApprovalHoldsOnlyAMixWithoutADelta`,
  `TestApprovalOutlastsLostStateAndAnUpgrade`.
- **Cost.** A new file, and one durable write per approval. After the loss of `identity/`, the owner approves unfinished mixes
  again.
