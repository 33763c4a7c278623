# An unchanged start setting undid `studio limits`

agent/08, found by an independent tester (a model).

**Symptom.** With `slots: 4` in config.yaml, `studio limits --slots 2` lasted only until the next start.

**Cause.** Start settings were merged over the stored limits.

**Fix.** Version 2 of `limits.json` also holds the start settings. One replaces the owner's limit only when it has changed.

**Test.** `TestLaterOfOwnersLimitAndStartSettingWins`.
