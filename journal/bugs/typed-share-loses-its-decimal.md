# A typed share of 12.5 showed as 12

A lead from a model's review of the page.

- **How it showed.** With one partner locked at 50, typing 12.5 for the other showed 38, 50 and 12, while the weight was 12.5%.
- **Cause.** Only locked shares had a decimal, and a typed share is not locked if just one other is free.
- **Fix.** Typed shares are shown as locked ones are. **Cost.** None.
- **Test.** `TestTypedShareKeepsItsDecimalWithoutALock`.
