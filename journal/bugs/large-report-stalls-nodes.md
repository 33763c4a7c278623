# One report of 36,000 styles stopped all nodes

- **Found by** an independent tester (a model).
- **Symptom.** Another studio got no answer for 30 s. A report of 9 bytes took 0.6 s beside 11,500 stored styles.
- **Cause.** `IntersectSharing` was quadratic in the styles and in the studios, and Apply ran it even for an outdated token.
- **Fix.** It indexes both lists and runs only for the current token, with the same result. A studio has one change of its consent in progress per
  node, and its rate is charged for the stored consent too. The other studio's longest wait is now 0.1 s.
- **Cost.** A studio with the largest consent can change it about 4 times a second per node.
- **Tests.** `TestIntersectionOfVeryLargeConsentsEnds`, `TestIntersectionAllowsWhatBothConsentsAllow`,
  `TestSmallChangeOfALargeConsentIsChargedForThatConsent`.
