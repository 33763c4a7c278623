# An absent default style could not be withdrawn on the page, and was left out of a mix (clients10/01, clients10/04)

- **Found by** an independent tester (a model).
- **Symptom.** While `photos/` and `sketches/` were absent beside a named style, the page offered no way to withdraw the shared default style, and a partner
  later received it. `mix create` started from a listed private style instead.
- **Cause.** The status listed absent shared styles only if they were named, because a studio with only named styles usually has a consent for the default one too.
- **Fix.** It also lists a shared default style for which `IsDefaultStyleMissing` holds: at least 64 of its pairs have moved to no named style. The page always names
  a named style. The agent raises no problem, and its profile is unchanged.
- **Rejected.** Listing every shared default style would refuse mixes of studios that have only named styles.
- **Cost.** A default style that was deleted for good is listed, and remains the starting style, until `studio share none`.
- **Remainder.** An absent private default style still counts as deleted, because the owner would have no command that ends its listing: the known issue absent-private-default.
- **Tests.** `TestOwnerWithdrawsAnAbsentDefaultStyle`, which fails without the fix, `TestAbsentDefaultStyleIsMissingUntilItReturns`, `TestDefaultStyleWhosePairsHaveMovedIsNotMissing`.
