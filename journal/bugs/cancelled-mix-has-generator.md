# A cancelled mix showed a generator

A lead of an independent tester (a model).

- **Symptom.** Under load, cancelled mixes had a generator. A name draws with its newest generator, so a cancelled refresh could
  replace the old one.
- **Cause.** The generator is stored before `CompleteMix`, and a cancellation can commit between the two.
- **Fix.** A cancelled mix has no generator. A mix that fails by a drop already had none. One that a cluster's restore or a model's
  retirement fails keeps its finished generator on purpose, because it is right and cannot be trained again.
- **Test.** `TestCancellationRemovesAStoredGenerator`.
- **Cost.** The file stays until the mix is deleted.
