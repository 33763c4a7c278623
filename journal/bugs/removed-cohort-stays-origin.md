# A mix with a removed studio stayed a valid origin

Found by an independent tester (a model), who compared the rules for deliveries with those for reuse, and showed it with real processes.

- **Symptom.** Studio a had mixed p and b, and p then removed b from its list. The next mix of a with b reused the generator that p's deposit had shaped in the first.
  Release 2f407166 trains it again.
- **Cause.** Since [a list can lose a name](../deposits-under-change.md#a-list-that-loses-a-name) without ending the deposit, a delivery also compares the list with the cohort. The test of an origin
  looked only for the requester's key. The last check before a lost generator is stored relies on the same test.
- **Fix.** From feature level 5, `readOrigin` also compares each partner's list with the origin's cohort.
- **Cost.** The partners of such an origin are trained once more. Origins without the removed studio are unaffected.
- **Test.** `TestMixWithARemovedStudioIsNoOrigin`.
