# A refresh with the ID of the original mix made the name ambiguous (review10-page/03)

- **Found by** an independent tester (a model).
- **Symptom.** The refresh reported success without training. Commands with the name then failed with "2 mixes are named".
- **Cause.** `CreateMix` made the original a repetition of its own successor. In that cycle, each mix had another origin.
- **Fix.** `checkRepetitionCycle` refuses the ID with `MIX_ID_USED`. `listRepeatedMixes` ends a stored cycle at its oldest mix. A repeated earlier refresh still returns its mix.
- **Cost.** A request with the ID of a mix that repeats none reads the chain of repetitions.
- **Test.** `TestRefreshWithTheOriginalIDKeepsTheNameUnambiguous`.
