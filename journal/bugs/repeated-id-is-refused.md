# A repeated request was refused although its mix existed (review10-page/07)

- **Found by** an independent tester (a model).
- **Symptom.** With an absent data directory, or after `--forbid-unshared-requests`, a repeated `mix create --id` exited with 1.
- **Cause.** `planMix` checked the current data and policy even if the ID had a mix.
- **Fix.** For such an ID it also accepts the recorded style names, and skips those checks. `Runner.CreateMix` then returns the mix or refuses a different request, and creates nothing.
- **Cost.** A different request with a used ID is refused by `CreateMix` for its ID, and no longer by `PlanMix` for its data, model or policy.
- **Test.** `TestRepeatedRequestIgnoresTheCurrentDataAndPolicy`.
