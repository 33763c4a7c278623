# Thousands of live mixes delayed a withdrawal

stress/11 and two of its leads, found by an independent tester (a model).

- **Symptom.** With 10,000 live mixes at 80 kbit/s, a withdrawal was unconfirmed after 25 s. By reading, it could not be stored on a full disk beside about
  1,000 mixes, and a mix beyond the 16,384 of a `Hello` stayed live after its end.
- **Cause.** Each mix sent its own `DropMembers`, in front of the commit that drops the studio from all. The withdrawal's record named every mix.
- **Fix.** At most 8 departures and approvals are in progress, and the commit's events cancel the rest. The restriction names 128 departures, and a second record,
  which does not use the reserve, the others. If a mix that the `Hello` omitted gets no event, the client sends one further `Hello` that names it.
- **Cost.** Disabling a model leaves 8 mixes per round trip. Beyond 32,768 ended mixes, the rest still wait for the next session.
- **Tests.** `TestWithdrawalFromManyMixesSendsFewCalls`, `TestWithdrawalFromManyMixesFitsTheReserveAndIsPermanent` and `TestSecondHelloNamesAnEndedMixThatTheFirstOmitted`.
