# A refresh was refused just after a partner had lowered its largest share

**Found by** a tester (a model), on real processes, while it tried to break reused-catalog-entry-lowers-a-weight.md.

**How it showed.** `mix refresh`, and `mix create` without weights, failed with "give it a smaller share". A refresh has no such option.

**Cause.** The plan took the terms from a reused catalogue entry.

**Fix.** After that refusal of weights that the plan has chosen, the agent reads the entries and plans once more.

**Test.** `TestRefreshJustAfterStricterTermsLowersTheWeight`
