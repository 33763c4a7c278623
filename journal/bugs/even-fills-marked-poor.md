# A partner's even fills were marked poor, or redrawn with a pattern (review2-files/02)

Found by an independent tester (a model), in 66acae7.

**How it showed.** A partner fills each garment evenly, in a gray that the photo does not determine. The mix drew that correctly, but was `poor` for
lacking folds. Once, the second training invented a pattern for such a style.

**Cause.** The requester estimates a partner's folds from the variance of its head. That is one number, and a tone that differs between whole sketches
raises it as folds do.

**Fix.** Both uses of that estimate for faint contrasts are undone: the second training from smooth noise, and the verdict on a partner's even fill.
Only the partner's teacher knows the true contrast, and the payload has no field for it.

**Cost.** K4 is back in full: a partner's soft folds can become a fine texture or an even gray with a good verdict. That loses faint shading, whereas
the attempt could add a pattern that nobody drew. `TestPartnerVerdictReportsAnEvenFillInPlaceOfFaintStrokes` is an expected failure again.

**Test.** `TestPartnerVerdictAcceptsEvenFillsOfSeveralGrays`.
