# One click split a working style into two that could not train

browser/owner 3, found by an independent tester (a model).

- **Symptom.** Groups of 54 and 10 drawings became two styles, and partners lost the default one.
- **Cause.** Nothing compared the groups with the 64 pairs that a style needs.
- **Fix.** The agent refuses a split after which no part could train. The page asks before any other, with the sizes, what partners lose, and the
  command that undoes it. Small parts stay allowed, because removing a few odd drawings is a use of a split.
- **Cost.** One more click.
- **Test.** split_test.go in internal/studio/web.
