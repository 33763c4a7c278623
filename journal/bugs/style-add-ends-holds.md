# `style add` of an enclosing directory ended holds (sharing/16)

- **Found by** an independent tester (a model).
- **Symptom.** The owner shared the new style as before, and a partner drew the held pairs' mark.
- **Cause.** A private style admitted every pair, and that deleted its hold.
- **Fix.** A hold follows its pair into any style but its origin.
- **Cost.** A held pair needs a release in another private style too.
- **Test.** `TestHoldOutlastsStyleCommandsRenamesAndNeighbors`, `TestNoStyleCommandOrFileChangeEndsAHold`.
