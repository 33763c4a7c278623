# A restored agent undid a withdrawal

consent/03. Found by an independent tester (a model).

- **Symptom.** A restored agent on which the owner made any change before its first connection sent its whole old consent.
- **Cause.** One flag marked the whole consent as pending, and a pending consent skipped the intersection.
- **Fix.** `identity/sharing-pending` names the lists and settings that the owner has set. Only those widen the coordinator's copy,
  and the rest is always intersected. The consent is written before that file, so a crash between them shares less.
- **Test.** `TestRestoredAgentWidensOnlyWhatItsOwnerSets`, `TestChangeOfOneStyleWidensNoOther`.
- **Cost.** The file has version 2. The empty file of earlier releases still stands for the whole consent.
