# A shared style that returned with its pairs was withdrawn

review-consent/01, review-consent/04

- **Found by** an independent tester (a model).
- **Symptom.** A style's directory was renamed and renamed back (01), or held copies and was absent for seconds (04). The style became
  private, and its live mixes failed. So did a style whose files were renamed just before the upgrade.
- **Cause.** A scan dropped an absent style from each pair that it found elsewhere, so the style returned with none of its earlier pairs.
  The first membership compared only paths.
- **Fix.** The membership keeps the pairs of a named style that has lost all of them, until it has pairs again. They return to it unless
  they are held, or fall out of a definition. The first membership compares the hashes of whole files before it withdraws a style.
- **Rejected.** Leaving the absent style among the pair's styles. A private definition that covers a whole shared style would then lose its
  pairs to it at a rename.
- **Tests.** `TestStyleThatReturnsWithItsPairsStaysShared` and `TestFilesThatAreRenamedBeforeTheFirstMembershipKeepTheirStyleShared`.
- **Cost.** The first scan after the upgrade reads all files of a directory style that has none of its imported paths.
