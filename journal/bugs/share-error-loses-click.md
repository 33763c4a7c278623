# The first click after correcting a share did nothing

Found by an independent tester (a model).

**How it showed.** After a refused share was corrected, **Start mixing** and **Save blend** needed two clicks. So did **Reset** after a text that is refused.

**Cause.** A field commits its share when it is blurred, which is at mousedown. Its inline error then appeared or vanished, and moved the button before mouseup.

**Fix.** The share is still committed at once, but its error changes only after the mouse is released.

**Cost.** None.

**Test.** `TestShareErrorMovesNoButtonDuringAClick`.
