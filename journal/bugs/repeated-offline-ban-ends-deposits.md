# Forbidding offline use again ended the style's deposits

**Found by** a tester (a model), whose load repeated `--offline-use=false` with each list.

**How it showed.** Each `studio share ... --offline-use=false` or `studio policy --offline-use=false` ended the deposits that the agent had made for waiting mixes, with or without an agent. Repeating a list,
terms, `--hold-additions` or `--forbid-unshared-requests` ended none. A second pause names the styles again, but a paused studio has no deposit.

**Cause.** The record names the styles that it withdraws, whatever was in force.

**Fix.** The record is still stored, because another home may have allowed offline use meanwhile. The report omits the styles for which the committed records forbid it, if the home has all of them.
The report decides that, and not the command, because only its compare-and-swap shows that no record is missing.

**Tests.** `TestRepeatedRestrictionEndsNoDeposit`, and `TestForbiddingOfflineUseEndsDepositsUnlessThatIsCommitted` for the cases that must still end them.
