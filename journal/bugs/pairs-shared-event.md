# A crash or a lost answer lost the event pairs_shared (pairs-shared-event)

- **Found by** a developer (a model), as the remainder of [code/10](crash-loses-reported-event.md).
- **Symptom.** Pairs entered a shared style without an event. The test showed that a lost answer of the coordinator suffices, without a crash.
- **Cause.** Only the scan whose request had succeeded reported the admission.
- **Fix.** The scan stores the message before its request. Any scan that finds one of its pairs admitted reports and removes it.
- **Rejected.** Reporting before the request, as the earlier test expected. The event would be false after each refusal and outage.
- **Cost.** Two more synchronized writes of `state/data-directory-v1` per admission. That file is not replicated, so a takeover at that moment still loses the event, like others of the last second.
- **Test.** `TestAdmissionIsReportedOnceAfterALostAnswerAndARestart`.
