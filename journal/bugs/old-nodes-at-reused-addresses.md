# Old nodes at reused addresses were never stopped

**IDs:** tools/11. **Found by** an independent tester (a model).

**How it showed.** Old nodes that resumed before their successors were installed kept acknowledging mixes.

**Cause.** A restored node skipped the addresses of its own cluster, and an ordinary dial ends before it has sent the list.

**Fix.** It announces the restore at every replaced address. **Test.** `TestRestoredNodeStopsAnOldOneAtTheAddressOfAMember`.

**Cost.** For 30 days, one handshake every 2 seconds from each node to each reused address.
