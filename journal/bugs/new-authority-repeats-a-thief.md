# `--new-authority` repeated the changes of a thief

**IDs:** tools/07. **Found by** an independent tester (a model).

**How it showed.** With a backup from before the theft, the roster beside it removed a studio again and deleted its heads.

**Cause.** Every restore trusted the newest roster.

**Fix.** A new authority keeps only what narrows a consent, and names the removals for the administrator to repeat. All studios are revoked
until then, so no head is served. Ignoring the rosters was rejected: it would reuse mix numbers and undo withdrawals.

**Test.** `TestNewAuthorityRepeatsNoRemovalAndNoWiderConsentOfAThief`.

**Cost.** An intended removal or a wider consent after that backup must be repeated.
