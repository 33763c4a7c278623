# A removed standby keeps the LAN key and the sealing keys (R6, open)

Found by a developer (a model).

**How it shows.** On the studio's network, the removed home can pose as the agent to workers and browsers. It can open a later head, if it gets one from a node's disk
or a compromised node. The coordinator refuses its own key.

**Why the LAN key stays.** A worker stores nothing, reaches only the agent, and has a token that pins one key. The removed home has every secret that the agent had, so it can
send any proof of a new key too. Only a new token tells them apart.

**Why the sealing keys stay.** No rotation was built. Without a new approval, partners need a proof from the old key, which the removed home can also make. With a compromised
node it would win whenever it came first, so the gain is limited to stolen disks. Partners of 2f407166 would ask for an approval anyway.

**Test.** `TestRemovedStandbyHoldsNoCurrentKey` is an expected failure. A new join replaces the LAN key.
