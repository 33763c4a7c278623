# An interrupted first `style add` left its pairs shared

review11-files/01, found by an independent tester (a model). It is a regression of 0dd6b1a.

- **Symptom.** On a slow disk, the command was interrupted after 3 seconds. No definition existed, and the shared default style kept all 160 pairs.
- **Cause.** `DefineNewStyle` computed the content IDs of the whole data set before it wrote the definition.
- **Fix.** It uses the IDs of the last scan, and records no earlier style for a pair whose longest taken line is another style's.
- **Failed attempt.** Without that condition, the pairs of a definition that was newer than the scan were recorded as the default style's. After an edit of the line, `style remove` shared them.
- **Cost.** A `style add` before the agent's first scan records no pairs, so a later removal can hold more: the known issue unrelated-holds.
- **Tests.** `TestFirstStyleIsDefinedBeforeAnyContentDigestIsComputed` fails without the fix, and `TestRemovedStyleHoldsPairsOfAnEditedUnscannedLine` without the condition.
