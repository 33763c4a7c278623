# With a standby, a veto without an agent never reached the coordinator

Found by an independent tester (a model).

- **Symptom.** `studio veto` in a stopped home exited with 1 each time, and the mix completed with the vetoed style. Without a standby, it printed an empty blend.
- **Cause.** `needsLease` did not count a studio's `DropMembers` of itself as a restriction, so the coordinator refused it without an instance.
- **Fix.** From feature level 5, that command needs no lease. Dropping another member still does. A summary omits a blend that it does not know.
- **Cost.** None. Below level 5 the command still needs the lease, because `Apply` is frozen there.
- **Test.** `TestVetoNeedsNoLeaseFromLevel5`.
- **Second fix.** Below level 5, such a veto ends the style's deposit, which needs no lease. It stayed unconfirmed, because the other home could upload for the mix
  until it had the record (level4-veto). Requiring an approval would reach that home, but would change the owner's setting for all mixes.
- **Third fix.** Below level 5, the command reads the lease and names its instance in that one request, which every node accepts. With a node of 2f407166, the veto exited with 1 and the mix kept waiting.
  It now exits with 0 and the mix fails, after a crash or a clean stop of the agent, and also in the standby's home. A takeover between the two requests leaves the veto unconfirmed.
  It costs one more round trip. See `TestVetoBesideAStandbyLeavesTheMixAtLevel4`.
