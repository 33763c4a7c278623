# An older backup replaced a generator of corrected pairs

review10-home/04, found by an independent tester (a model). It is a regression of restore-keeps-retrained-generator.md.

- **How it showed.** The agent had trained a lost generator again from corrected pairs. `studio restore` replaced it with the original from the
  wrong pairs, and a later backup did not return it.
- **Cause.** `isRetrainedGenerator` compared versions and members, but a second training uses the requester's current pairs.
- **Fix.** The styles' revisions must be equal, and the requester's must be known. The warm starts that stay are then of the same revisions too.
- **Cost.** After a change of the pairs, a restore keeps the retrained generator.
- **Test.** `TestOriginalReplacesARetrainedGeneratorOfEqualRevisions`.
