# Clear kept uploading photos, and tiles changed their order

pages/09 and the tile order of K37, found by an independent tester (a model).

**Symptom.** Ten photos that were cleared during their upload were all kept. Tiles followed the order in which uploads ended.

**Cause.** Clear skipped unfinished uploads. Three uploads ran at once, the smallest first.

**Fix.** Clear drops the waiting uploads, and removes the file of the active one when it has arrived: an aborted request can
still be stored, under an ID that the page never learns. Uploads run one at a time, in order.

**Test.** `TestClearAlsoRemovesThePhotosThatAreUploading`, `TestTilesKeepTheOrderOfThePhotosAndFollowAnotherTab`.

**Cost.** A large photo delays the later ones, and uploads no longer overlap. Clear waits for the one in progress.
