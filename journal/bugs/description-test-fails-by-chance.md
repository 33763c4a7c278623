# The test of a cleared description failed by chance, and hid a second way to lose the edit

CI refused a change because `TestDescriptionThatIsClearedAfterALostReplyIsSaved` failed on an idle host. A model found the causes.

**Symptom.** After "Saved", the agent still had the description that had been cleared. With random delays of up to 30 ms around
the page's requests, 5 of 8 runs failed.

**Causes.** There were two, and either fails the test.

1. The test set the field's `value` without an `input` event. The page reloads the status after each failed save. If that status
   arrived after the assignment, it refilled a form that had no edit, as it should.
2. The page sent the description only if it differed from that of the last loaded status. A save that changes only the
   description leaves the sharing equal, so a status that predated the save passed for its confirmation. After a lost reply, an
   owner who then restored the old text saw "Saved", while partners kept seeing the other text.

A first guess, a "Saved" toast left by an earlier step, was wrong: the test has no earlier successful save.

**Fix.** The page sends the description whenever the owner has edited it since the form was filled. Tests type their edits, or
dispatch the event. It costs nothing.

**Test.** The same test now makes a status arrive during the save, and failed in each run without the fix.
