# With a standby, a veto without an agent never reached the coordinator

Found by an independent tester (a model).

- **Symptom.** `studio veto` in a stopped home exited with 1 each time, and the mix completed with the vetoed style. Without a standby, it printed an empty blend.
- **Cause.** `needsLease` did not count a studio's `DropMembers` of itself as a restriction, so the coordinator refused it without an instance.
- **Fix.** From feature level 5, that command needs no lease. Dropping another member still does. A summary omits a blend that it does not know.
- **Cost.** None. Below level 5 the veto is still refused, because `Apply` is frozen there.
- **Test.** `TestVetoNeedsNoLeaseFromLevel5`.
- **Second fix (level4-veto).** Below level 5, such a veto now ends the style's deposit, which needs no lease. It stays unconfirmed, because the other home can upload for the mix
  until it has the record. Requiring an approval would reach that home, but would change the owner's setting for all mixes. See `TestVetoBesideAStandbyEndsTheDepositAtLevel4`.
