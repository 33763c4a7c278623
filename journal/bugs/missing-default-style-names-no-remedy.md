# The refusal of a missing default style named no remedy (review10-page/08)

- **Found by** an independent tester (a model).
- **Symptom.** The pairs of a shared default style were converted to TIFF in a named style. A mix of named styles was refused with advice to run `dataset check`, which found nothing.
- **Cause.** Converted pairs have new IDs, so the default style counts as missing and stays the starting style.
- **Fix.** The message names `--style` and `studio share none`.
- **Unchanged.** The refusal itself is intended. The agent cannot distinguish this state from an absent default style beside a new private style, which the mix would reveal.
- **Test.** `TestRefusalOfAMissingDefaultStyleNamesTheRemedies`.
