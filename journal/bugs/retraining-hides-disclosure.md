# A retrained generator hid a mix from `studio uses`

studio/07. Found by an independent tester (a model).

- **Symptom.** After the loss of `state/`, an own mix was no longer listed for deleted pairs whose deltas it had sent.
- **Cause.** A record counted as unknown only while it named no revision, and the new generator added the current one.
- **Fix.** The fix of consent/12 (derived-style-unreported.md): the record stays marked as incomplete, whatever is added later.
- **Test.** `TestRetrainedGeneratorLeavesThePairsOfARebuiltRecordUnknown`.
- **Cost.** None beyond that fix.
