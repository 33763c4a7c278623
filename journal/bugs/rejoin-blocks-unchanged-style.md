# A home that had joined replaced the revisions on which the next join relies

rejoin-blocks-unchanged-style, found by a developer (a model), and review5-files/04, found by an independent tester (a model). Both were confirmed on the real programs.

- **How it showed.** A new home was killed before its first import. After another join, the unchanged default style waited with "has other pairs than the studio's earlier home last shared", and so did the studio's own mixes.
  Worse, a disk image from before a hold waited after its first join, as it should, but imported the 5 held pairs into the shared style after a second one.
- **Cause.** A join takes the expected revisions from the catalogue. The agent overwrote them with its own: none in a new home, and in an image the old revision that the check had just refused.
- **Fix.** While a style's history does not end within its expected revision, the profile repeats the expected one, or none if that is unknown.
- **Rejected.** Publishing nothing until then withholds the new home's key and its other styles. Keeping the file of the first join does not help a second copy of the image.
- **Cost.** One read of a small file per publication. Partners' mixes of such a style do not become outdated until the owner has decided.
- **Limit.** A home without an import keeps the revision in `undersized_revision`, which the coordinator stores only from feature level 3. At level 2, the next join still needs a `studio share`.
- **Tests.** `TestNewHomePublishesTheEarlierRevisionsBeforeItsFirstImport`, `TestImagePublishesNoRevisionThatTheCheckForHeldPairsRefuses`, `TestUnreadableExpectedRevisionsMatchNoStyle`.
