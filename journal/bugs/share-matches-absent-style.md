# `studio share --style` changed an absent style whose name differed in case

consent2/04, found by an independent tester (a model).

- **How it showed.** After `Flats` was renamed to `flats`, `studio share all --style flats` widened `Flats`.
- **Cause.** The command matched the name only against the consent's names.
- **Fix.** It also matches against the present styles, so the exact name wins.
- **Test.** `TestSharePrefersTheExactNameToAnAbsentStyleOfAnotherCase`.
- **Cost.** None.
