# `studio share` failed as unconfirmed during the first import of 514 styles

- **Found by** a tester (a model), who shared 511 of 514 styles with 35,000 pairs one by one. The 123rd command failed after 14 s.
- **Cause.** Two lookups were linear, and loops over all styles called them.
  - Listing one style's sketches visited those of all styles. Each scan of the import changes the membership, and the next report then computed two digests of each shared style,
    while it held the exchange for which a widening waits at most 5 s. That was 22 to 32% of the agent's CPU time, in one goroutine.
  - `GetConsent` searched the list of styles. The import's estimate, the fingerprints' precedence and the choice of a parent compare all pairs of styles, and so were cubic.
- **Fix.** A membership indexes its sketches by style, and a policy its consents by name, each at the first use. The estimate stops at the first possible parent.
- **Tests.** `TestPairsOfAllStylesAreListedInLinearTime` and `TestConsentOfAStyleIsFoundInConstantTime` have 100,000 styles. They assert no duration, take seconds, and ran into
  the 10 minutes of `go test` without the fix.
- **Cost.** One more key in memory per assignment.

| The agent with 4 threads, on 32 cores with a load of 70 to 350 | Commands |
|---|---|
| With only the estimate rewritten, in the tester's run | The 149th failed |
| The same, in a second run | The 154th failed after 36 s |
| With both indexes | All 511 succeeded. The last 60 took about 1 s each, and the slowest of all 4.7 s, at a load of 350. |
| The same, in a second run | All 511 succeeded. The last 60 took about 0.6 s each, and the slowest of all 2.3 s. |

**Left.** The comparisons of all pairs of styles are still quadratic, at about 5% of the CPU time. Each style's import rewrites the whole file of fingerprints, at 7 to 15%, and its first scan
indexes all holds, at 6 to 10%.
