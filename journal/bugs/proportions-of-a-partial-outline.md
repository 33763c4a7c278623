# Proportions took a partial outline for the garment

**Found by** a model that read the code. It was reproduced on constructed curves, not with a trained style.

**How it showed.** With an outlined bodice above a filled skirt, the warp was centered on the bodice, and the skirt left the frame.

**Cause.** The border of a fill is not in the outline layer, whose bounds were the garment's.

**Fix.** The outline counts only if it spans 90% of the width and height of the dark shapes, without specks. Other sketches keep their pixels.

**Test.** `TestProportionsApplyToTheWholeGarmentIfTheOutlineCoversAPart`
