# A refresh drew with a colleague's sibling, and a cancellation guessed between two

review-second/01 and review-second/02, found by an independent tester (a model).

**Symptom.** While a designer's refresh ran, her name drew with a colleague's partial mix. An owner's `mix cancel NAME` cancelled
one of two live refreshes.

**Cause.** colleagues-refresh-selected.md filtered only the mixes after the caller's newest, and counted only a lineage's
newest mix as a meaning.

**Fix.** The filter covers the whole lineage, and every live mix that the caller may change is a meaning.

**Test.** `TestRefreshDrawsWithItsPredecessorAndSiblingsAreAmbiguous`.
