# A damaged thumbnail was served as good

K20, found by a review of the project's records (a model).

**Symptom.** A thumbnail with a changed byte was served.

**Cause.** Thumbnails had no checksum.

**Fix.** A thumbnail ends with a CRC-32C. Any other content is replaced from the verified photo.

**Test.** `TestDamagedThumbnailIsComputedAgain`.

**Cost.** Each thumbnail of 178d49d is computed once more, when it is first shown.
