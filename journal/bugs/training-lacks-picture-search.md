# Training photos with rounded corners got wrong outlines

From the project's own records, as read by an independent tester (a model).

**Cause.** Only drawing used the picture search, so the one-time training took such a picture's rectangle for its garment.

**Fix.** The teacher of a `-v3` model configures the finder, for training and for drawing. Stored trainings are not repeated.

**Test.** `TestTrainingFindsTheGarmentInAPictureWithRoundedCorners`.
