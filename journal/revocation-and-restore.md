# Revocation, backups and restores

## Problem

On 1dd2685, one stolen certificate cost a restore and an invitation for every studio. After a restore, a paused majority of the
old nodes could resume, and a revoked studio completed a mix there. A trial restore redirected the administrator's home. A
restore brought back removed studios, and gave mix numbers 13 digits. Backups needed the administrator's laptop.

The options were compared by reasoning. Only the chosen ones were built.

## How the list travels

| Option | Result |
|---|---|
| A field in the session protocol | Rejected. It reaches agents only. A node without state, and a node of a replaced cluster, never get that far. |
| The OCSP staple | Rejected. Other TLS clients would parse it as OCSP. |
| An additional certificate in the chain, signed by the authority | Chosen. Every handshake spreads it, in both directions, with no protocol change. curl with OpenSSL 3.0 ignores it. |

The list is also replicated, with a sequence check, so that two administrators cannot drop each other's entries.
Entries name a role and a name, not a key, because the released homes kept no record of issued keys. An issue time would
have depended on clocks, so certificates carry the list's sequence instead. `cluster replace` creates the successor's home
before it removes a node of the same name, so that entry exempts the successor's key.

Named administrators get no authority key. With it they could reissue their own certificate, and revocation would mean nothing.

## The old majority

A restore signs a list that revokes all earlier nodes. Waiting for the old nodes to call the new ones fails when no address is
reused, so the new nodes call the old addresses. That makes a mistaken restore more dangerous: it stops a live cluster.
Therefore the command refuses while any node serves, and refuses to replace remote nodes with loopback ones. A trial gets its
own authority. Old nodes that no new node can reach still serve the agents that have not met a new node either.

## Removals after the backup

| Option | Result |
|---|---|
| Suspend all studios until an administrator confirms each | Rejected. It asks for what the administrator does not know, such as a studio's own withdrawal. |
| A journal in the administrator's home | Not enough. It misses other administrators and studios that leave. |
| A full backup after every change | Rejected. It costs the size of the state, and does not help with an older backup. |
| A small roster, in the administrator's home and beside the backups | Chosen. The restore applies the newest, if that is newer than the backup. |

Mix numbers came from the Unix time in milliseconds, which needs no knowledge of the lost cluster. The first replacement skipped
10,000 plus one per studio and minute since the roster. That assumed a request rate, and two restores of one backup within a
minute both assigned 10002. Now each restore selects other ranges of 50,000 numbers, so the rate does not matter. The count of
restores is in the signed list and in the roster. The old margin remains for a cluster at feature level 1, and for a second
restore that has neither record of the first.

The newest roster was also wrong after a fork. An administrator restored an old backup, and then a newer one: the roster of the
first restored cluster outranked the newer backup and brought back a removed studio. Across restores, restrictions now win.

## Offline operations

The stored commit index lags the acknowledged one, so an offline backup that stops there can miss acknowledged rounds. It
applies the rest of the log too, in memory only, because a later leader may replace those entries.

Rewriting the membership in each stopped node's log would need identical edits on logs that differ. A changed address is
therefore a mapping in the profile, which a node applies to whatever the membership says.

## Two failover loops remain

`client` keeps one studio session and moves it between nodes. `nodepool` repeats single calls for callers that cannot open a
session, and also leaves a node because of its answer, such as a certificate from a wrong clock. They share no state and few lines.

## Mistakes

- Run as root, `cluster move` replaced `profile.json` with a file that the service's user could not read, and that node no longer
  started. Only a run with real users showed it. A replaced file now keeps its owner and its group's access.
- `cluster status` told a revoked administrator to start the nodes, because a TLS alert carries no reason. The client now finds
  the reason in the list that the same handshake delivered.
