# Identity and administration

## Problem

Every connection to a node must be mutually authenticated, including a studio's first one. Reports from other federated
systems name four faults to rule out: a wrong clock prevents joining, a certificate expires mid-job, a repeated
initialization replaces the authority, and a process exits without saying why.

The options below were compared by reasoning. Only the chosen ones were built, so there are no comparative numbers.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who signs studio certificates? | An issuer key on each node. The root key stays with the administrator. | The root key on nodes: one stolen node could create administrators. The administrator signs: renewal would need that laptop online. |
| What stops an issuer from signing an administrator? | The chain length: studios are at depth 3, all other roles at depth 2. The issuer also lacks the server key usage. | Name constraints: they apply to alternative names, and each client library checks them differently. |
| Revocation | One replicated key fingerprint per studio, compared on every call | Revocation lists: they propagate late and close no connection. |
| Enrollment | The token's seed derives a key, which the studio presents as a self-signed client certificate. The cluster stores only its fingerprint. | A bearer token: it needs a listener without client certificates, and the secret would reach the nodes. |
| Renewal | Always with a self-signed certificate of the registered key | Accepting expired certificates on one route: a second verification path that runs only after 90 days offline. |
| Wrong clocks | Certificates are backdated by 7 days. A node's clock decides when an invitation expires. | Ignoring validity on the studio: an old node's key would be valid forever. |
| Server name | One fixed name in every node certificate | Host names only: NAT, proxies and moved nodes would need new certificates. The host is included too, for curl and Prometheus. |
| Key type | P-256; Ed25519 only for the invitation key, which is derived from a seed | Ed25519 throughout: not every gRPC client supports it. |
| Reload | Chain and key are one file, read at each handshake | Two files: a crash between two renames leaves a key that does not match. |
| Metrics | A `monitor` role that reads only metrics and health | Plain HTTP: not mTLS. The administrator's certificate in Prometheus: too much authority. |
| Dashboard | A local process holds the certificate. A single-use link yields a header token. | A cookie: browsers send it to every port of the loopback address. |

A token for three nodes with 13-character host names has 141 characters.

An interrupted join can be repeated because the studio stores its new key, named after the invitation, before it sends
anything. Each token gets a new key, so joining again after a theft never reinstates the stolen one.

A repeated `cluster init` does not recreate a node's home that has moved away. That copy would be an empty disk under a
used Raft ID, which is the case that can lose a committed entry.

## The recovery override

`coordinator run --skip-recovery-quorum` is off by default. It gains availability in one case: a node of three restarts
while another is lost permanently. It costs promise 1 if the restarted node's disk is an older copy, which only the operator can
know. With real processes, after SIGKILL of two nodes and a restart of one, the status named the awaited peer; with the
override the cluster served again within the 6 s that the script waited, and `cluster replace` restored three voters. `cluster recover` has since replaced the flag.

## Stolen keys of the administrator or a node

At first the only remedy was a new consortium. That lost the audit trail, and no studio's store opened under another authority.

| Option | Result |
|---|---|
| A replicated list of revoked keys | Rejected. The administrator's home holds the authority's key by default, so its thief issues new certificates. |
| A replicated list of allowed keys | Rejected. It stops a thief at the nodes, but a stolen node key still passes as the coordinator to studios, who need the list before they connect. Peers would need it before they have a state. |
| A new authority at a restore | Chosen. It covers every role, and also a lost authority key. It costs the unfinished mixes and one invitation per studio. |

A new authority alone is not enough. Renewal accepts any self-signed certificate of a registered studio key, and a thief may have
registered one. So the restore also revokes every studio. A studio's store is bound to the ID of the first authority that it joined.

Single certificates became revocable later: see [revocation-and-restore.md](revocation-and-restore.md).

## Late changes

The replica guarantees that no copy of a proposal applies after it has succeeded, but the administrator's client repeats a
request on another node when one is silent. The first request can wait in a paused node and apply after later changes. The
node usually sees the closed connection first, but nothing orders the two. Tests that hold back the first request gave three
wrong results: a removed studio joined again with its old token, a studio that had joined again was removed, and newer settings were replaced.

Each studio and the settings now have a revision, which a change must name. The count of audit events was considered as the revision
and rejected: a change without effect records no event, so it would not invalidate an earlier request. One global revision
would make parallel invitations conflict.

## Mistakes

- The status first asked for the replicated state and then inspected the nodes, both with a timeout of 5 s. A paused first
  node would have used up that timeout in its TLS handshake, and a working cluster would have been reported as unavailable. The
  status now inspects all nodes in parallel and asks a healthy one. With the leader paused by SIGSTOP it takes 4 s.
- A node exits when it is removed, so it could not reliably confirm its own removal, and a repeated request on another node
  would have failed with "not a member". A node now leaves its own removal to a peer, and a repeated removal succeeds.
- Anyone can present a self-signed invitation certificate, so each guess would have become a log entry. A linearizable read
  now refuses it first.
- A repeated `studio join` with the same token ignored `--share-with` without a message, and replaced the home's consent with the
  coordinator's, which could undo a withdrawal that had not been sent yet. A join with a new token turned off `--require-approval`.

## Testing a wrong clock

The test joins from inside a `testing/synctest` bubble whose clock is 26 hours or 10 minutes off in either direction, over
real TCP to a cluster outside the bubble. No production code needs an injected clock.

That test moved only the studio's clock. A node whose clock was 30 days ahead issued certificates that were not valid yet, and
the agent installed them, because it verified the chain at `NotAfter`. The agent now refuses those and asks the next node. It
accepts an expired one only if every node's is expired, because then its own clock is the wrong one.
