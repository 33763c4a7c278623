# A share typed as "30%" started a mix of 50%

clients3/03, found by an independent tester (a model) in Firefox. The new test also showed that "12,5" gave the largest possible share in Chromium.

**Cause.** The field was a number input. Firefox gives NaN for other text, and the page then restored the previous share without a
message, before the same click submitted the form.

**Fix.** The field is a text input, and the page parses it, with an optional percent sign and a decimal point or comma. Other text, or a
number above 100, stays in the field, is reported and blocks a new mix. An empty field returns to the current share.

**Cost.** The arrow keys step only the slider, no longer the field.

**Test.** `TestTypedShareIsParsedOrBlocksTheMix`, in Chromium. The tester's case was rerun in Firefox.
