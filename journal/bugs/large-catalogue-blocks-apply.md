# Reading a large catalogue blocked Apply

review/07. Found by an independent tester (a model).

**How it showed.** With 11,000 shared styles and a profile of 32,000, each `ListPartners` held the state for 0.4 s, and 40 readers
kept the nodes from serving.

**Cause.** Each style of the consent was searched linearly in the profile.

**Fix.** The profile is indexed by name, so the read is linear in the bytes, which were already bounded.

**Test.** `TestLargeCatalogueListsTheFirstDescriptionOfEachSharedStyle` checks the result. Tests assert no speed, so the time was
checked with real nodes only.

**Cost.** None.
