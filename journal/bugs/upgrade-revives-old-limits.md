# An upgrade replaced the limits in effect with older ones

review-agent/01, found by an independent tester (a model).

**Symptom.** A stored limit that a flag of 178d49d had overridden came back after the upgrade, which removed an uplink cap.

**Cause.** The first fix of limits-revert-at-restart.md took format 1 to mean that no start setting had changed. This was a
regression.

**Fix.** With format 1 the start settings win once more, as they did.

**Test.** `TestLaterOfOwnersLimitAndStartSettingWins`, whose last assertion had stated the wrong rule.
