# A removed home had the key of its studio's later deposits

Found by an independent tester (a model).

**How it showed.** A style that was created and shared with `all` after `standby remove` was sealed with an access key that the removed home's records held.

**Cause.** The group key is replicated to the standby, and was replaced only after a partner's key had ended or moved.

**Fix.** Each deposit's record has the keyring's number of rotations, and its key is reused only while that number is current. The number is read with the plan that selects the key,
so a rotation during the sealing cannot mark an old key as new.

**Cost.** The first deposit after a removal needs a wrapped key for each partner.

**Test.** The case `rotated` of `TestGroupKeyServesOnlyTrustedHolders`.
