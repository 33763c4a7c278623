# The keys that a removed home has

## Problem

A removed standby kept the sealing keys and the LAN key. It could open any later head that it got from a node's disk, and pose as the agent to workers.
The remedy had to need no approval by partners and no new worker tokens. A first analysis gave up, because the removed home can make every proof that the
remaining one can. That is true, but only the remaining home can publish one: the coordinator refuses the other's key.

## Sealing keys

| Option | Problem |
|---|---|
| Partners accept any key that the coordinator publishes after a removal | One compromised node could substitute any studio's key. |
| A MAC per partner, from the two head keys | The proof grows with the consortium, and misses later partners. |
| The proof inside `head_key` | Agents of 2f407166 could not parse the key, even after an approval. |
| A separate signing key | No partner has pinned one. |
| **The pinned X25519 key signs its successor, as an Ed25519 key with the same scalar** | It needs a library for the curve, and feature level 5. |

Only the last was built. A substitution now needs both a removed home and a compromised node, and must precede the partner's next listing. Those two could
already read every head.

A rotation must not stop a mix, so each side tolerates the other's delay:

- The coordinator gives a mix a key that was wrapped for any key in the requester's published chain. A deposit of a partner that is off therefore still
  serves. The removed home could open it before, too.
- A partner seals the mixes that were requested with an earlier key to the pinned one. The first design accepted every predecessor of the pin for ever. A home
  that is restored from before the removal lacks the new key, so its mixes would have waited without any request for an approval. The listing now names the
  last such mix, and only while the requester publishes the chain.
- A moved pin ends the partner's group key, as an approved one does.
- The head seeds and ancestry digests keep the first secret. They open nothing, and a change would invalidate kept styles.

The rotation follows from the lease's stored removals, so a crash only delays it. The replication to the removed home fails from the moment at which the removal is
stored, and not only when its request's context ends. Otherwise it could have copied the new key.

## Workers

Each rotation also gives a key for the worker port. Every response names it, and a worker then requires it as the TLS server name. Data from after the removal
reaches a worker only in such a response, so a removed home cannot get that data from it.

Closing the workers' connections and naming the key in the handshake would be simpler, but the worker's next dial may reach the removed home first.

No design protects a worker that starts later with its old token. The token pins only the LAN key, and names neither the authority nor a node. The removed home has
everything that the remaining one had before the removal. So it can act exactly as it would if it had removed the other, including any coordinator that it shows to the
worker. Such a worker holds no data yet. The same applies to a browser that has accepted a certificate, and to a trainer behind a restarted relay.

## Clients that are set up later

The first version stopped there, and missed that a browser, a token or a standby from after the removal still got the first key, for no reason. They now get the latest
rotated key, which therefore became ECDSA. A client names the key that it expects, so earlier tokens keep working. The rotated key also depends on the LAN key: a join
keeps the sealing keys, so a lost machine could otherwise pose to the workers that ran after it.

A standby requires the key that the lease names for its agent. Requiring the rotated key was rejected by reasoning: a standby could then not repair an agent that has lost its keyring.

## Costs and limits

- A profile grows by 132 bytes per removal (computed), up to 16, and each partner's listing has that chain. A partner that misses 17 removals asks for an approval.
- A partner of 2f407166 keeps its pin. Its deposits and its group key keep serving, and the removed home can open them. Any other head waits for `--accept-new-key`.
- Below feature level 5, the first key stays in use. A removal under 2f407166 has recorded no key, and causes no rotation.
- A partner that sees a mix with the new key before its next listing reports a changed key until then.
- After a restore from before the removal, partners must approve the studio's key, and running workers need a restart.
- A new join rotates nothing by itself.
