# An earlier hold undid a withdrawal

- **Found by** `TestNoFileChangeAddsARecipient`, at seed 2295.
- **Symptom.** A sketch with a held copy was withdrawn to a private style, left it and came back. A move to its first style then shared it again.
- **Cause.** Each later hold took the origin of the copy's, so the return to the private style was held, and the move to the first one counted as a return.
- **Fix.** A style that the sketch has entered after a hold began replaces that hold's origin.
- **Cost.** None known.
- **Test.** `TestEarlierHoldDoesNotUndoAWithdrawal`.
