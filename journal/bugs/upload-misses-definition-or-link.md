# The check before an upload missed a new definition or a retargeted link (studio/01, studio/02)

- **Found by** an independent tester (a model).
- **Symptom.** A head left after its pairs had been moved to a private style by a new `styles/NAME.txt` (01), or removed by
  switching a link outside the data set (02).
- **Cause.** Notifications cover only the resolved directories of images. Everything else was left to a check that paused for 50
  times its duration, and that recorded a link under its target's path.
- **Fix.** The data directory, the entries of `styles/`, each side's root and each link to a directory are checked under their own
  paths before and during every upload. Recording the link's path in the throttled check alone passed the script of 02, but kept
  the window of 01.
- **Test.** `TestUploadCheckSeesANewDefinitionAtOnce`,
  `TestUploadCheckSeesAReplacedLinkOutsideTheDataSet`.
- **Cost.** A few `stat` calls per style, and one per linked directory, in each check.
