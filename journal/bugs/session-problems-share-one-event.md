# One problem of the session hid the event of the next

clients4/08, found by an independent tester (a model).

**Symptom.** While a copy of a home ran, the administrator removed the studio. Neither agent had an event for the removal.

**Cause.** A refusal, a fence, a second agent's attempts and a failed comparison of consents had one source, and a new text of a source is no event.

**Fix.** Each has its own source. During a refusal, the last two are unknown: they are neither listed nor reported as resolved.

**Test.** `TestOverlappingSessionProblemsEachHaveAnEvent`. The case was rerun on the real binary.

**Cost.** `studio status` can list several problems of the session. Two refusals without a session between them, such as an expired
certificate and then a removal, are still one problem, whose current text is in `studio status`.
