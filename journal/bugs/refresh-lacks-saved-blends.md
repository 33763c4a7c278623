# A refreshed mix lacked the saved blends, and a poor trial was repeated

**Found by** a tester (a model), in a browser.

**How it showed.** A refresh showed none of the designer's named blends, and deleting the old mix lost them without a word. Each visit's Try of a `poor` style added a mix.

**Cause.** Blends are stored by the mix's number. The picker did not reuse a poor trial, although a new one has the same deposit.

**Fix.** `GetMix` lists the mixes that a mix repeats, and the page shows their named blends too. Saving under a used name replaces that blend where it is.
The delete dialog says what is lost. The picker reuses a poor trial, whose own page still offers Try again.

**Rejected.** Copying the blends at the refresh misses those that are saved later and every earlier refresh, and doubles their count toward the limit.

**Tests.** `TestSavedBlendOutlastsTheDeletionOfARefreshedMix`, `TestPoorTrialIsUsedAgain`
