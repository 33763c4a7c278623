# A style whose files were missing published the image size 16

files6/01, found by an independent tester (a model). 178d49d has it too.

- **Symptom.** While a partner's `photos` and `sketches` were empty, a mix of two styles of 32 pixels got `sketch16-v2`.
- **Cause.** A measurement that read no header gave the smallest size, which replaced the last known one.
- **Fix.** Such a measurement gives 0 and changes nothing. The import and the studio's own requests use the last known size too. An import is repeated if the files turn out to suit a larger model at its end.
- **Cost.** A style with pairs but no readable header is measured again at each scan.
- **Tests.** `TestEmptyDirectoriesLeaveTheImageSizeUnchanged` and `TestOutageDuringTheFirstMeasurementDoesNotSelectTheModel`.
