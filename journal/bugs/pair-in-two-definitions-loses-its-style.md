# A pair that two definitions listed had no recorded style

consent2/14, found by an independent tester (a model).

**Symptom.** Two private definitions had the same line. The sketches were retouched, and later moved to the shared style, which
used them without a release.

**Cause.** A scan dropped such pairs before it identified them, so the edited content was never recorded and later counted as new.

**Fix.** They are identified under the private name `dataset.ConflictStyle`. A pair that already belongs to a definition keeps it,
so that a shared style regains its pairs once the second line is removed.

**Test.** `TestPairThatIsEditedInTwoDefinitionsStaysPrivate` and `TestSharedStyleRegainsThePairsThatAnotherDefinitionListedToo`.

**Cost.** A pair that is added or edited during such a conflict needs a release to enter a shared style.
