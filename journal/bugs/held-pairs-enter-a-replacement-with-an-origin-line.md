# A replacement that repeated a line of a definition received its held pairs

A lead of review11-files/02, found by an independent tester (a model), and confirmed in a unit test only.

- **Symptom.** As in [the find](held-pairs-enter-a-shared-replacement.md), but the new `client.txt` repeated a line of the old one. It received the held pairs, whether it was shared before or after `style remove`.
- **Cause.** One common line identified the origin.
- **Fix.** If the removed style holds pairs of an origin, `invalidateAmbiguousOrigins` requires that the origin's file, and no other, lists every kept line that no `style add` has taken since. Otherwise the taken lines go to a private `unlisted-N`.
- **Rejected, untried.** Requiring a private origin misses a replacement that is shared after the removal.
- **Cost.** With held pairs, a real origin does not get its lines back after an edit of any kept line, or while one is in conflict: the known issue review9/02. A file that alone has all kept lines counts as the origin, because an edit gives the same files.
- **Tests.** `TestRemovedStyleReturnsNoHeldPairsToAReplacementWithOneLineOfItsOrigin` and `TestRemovedStyleReturnsNoHeldPairsToAReplacementBesideItsRenamedOrigin` fail without the fix. `TestRemovedStyleReturnsHeldPairsToAnOriginThatLostALine` covers a real origin.
