# Two owners' saves of a description both succeeded (concurrent-saves)

- **Found by** an independent tester (a model), as the remainder of [an earlier fix](sharing-form-misreports-a-save.md).
- **Symptom.** The later of two saves within one round trip replaced a description, or shared a style under an offline use, that its page had never shown.
- **Cause.** The page compared both with a fresh status, and the agent compared only the consent.
- **Fix.** The request names the description and the offline use that the page has seen. The agent compares each in the transaction that writes.
- **Cost.** Two optional fields. If the other description arrives between the two transactions, the consent is saved and the description is not, which the page says.
- **Test.** `TestSaveIsRefusedAfterAConcurrentChangeOfTheDescriptionOrOfflineUse`.
