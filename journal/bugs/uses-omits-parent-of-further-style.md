# `studio uses` omitted the parent of a mix's further own style

consent2/03, found by an independent tester (a model).

- **How it showed.** A blend of `solo` and `flats` was not listed for the pairs of the style from which the training of `flats` had started.
- **Cause.** A task's result had only the sources of its first style.
- **Fix.** `Result.ExtraSources` holds those of the other bases, and the mix's record gets them with the generator.
- **Test.** `TestUsesCoverTheParentOfAFurtherOwnStyle`.
- **Cost.** None. Records of earlier mixes stay as they are.
