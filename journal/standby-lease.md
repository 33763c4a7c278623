# The standby's lease

While the agent's laptop was closed, its designers could not draw, and after its loss they all needed new tokens. A second home should take
over within 30 s, lose nothing confirmed, and never act beside the first. [Replication between homes](replication-between-homes.md) covers the
copying; this entry covers who may act. The code is `internal/studio/standby`, `api/v1/lease.go` and `coordinator/state/lease.go`.

## The lease is the instance claim

The coordinator already fenced every process but one per studio, by a random number in memory, and learned of its death from the batched
presence reports. A separate lease with renewals would have been a second mechanism, and a log entry per heartbeat and studio. So a studio with a
standby keeps that number as its fencing token, and only the rule for replacing it changes: from an implicit claim to `UpdateLease`, a
compare-and-swap on (generation, counter). A studio without a standby sends and stores nothing new, and restarts and works offline as before.

The standby polls with single calls. A session was no option, because its heartbeats would have renewed the agent's lease.

## When a write is confirmed

| Option | Problem |
|---|---|
| Copy asynchronously, and take over if the standby has the committed decisions | Accounts, generators and files are not in the commit point, and would be lost. |
| Always wait for the standby | A workstation that is off stops the studio. |
| Act for the lease's duration after a renewal | Depends on clocks. A closed laptop's monotonic clock stands still. |
| **Wait for the standby, or record at the coordinator that it is out of sync** | An agent that dies while its standby is away needs the owner. |

The last was built. Each answer follows one round trip, to the standby or else to the coordinator, so an agent works with either link. The
standby's answer suffices because it stops answering before it starts its own agent. Expiry only decides when a takeover is attempted, never
whether it is safe. Reads skip the round trip while the standby is out of sync, since only the owner's promotion can then replace the agent.

A write waits 4 s for a missing standby, once per outage. Without that wait, each restart of either home would cost the in-sync state, and
with it a takeover that follows soon.

## Copies

The predecessors of an instance claim are tied to the boot ID. With that test, neither home was eligible after a power loss of both. The
lease instead names a **directory ID**, from the inode and change time of an empty file, which survives a reboot and a rename but no file-level
copy. `chown -R` or a move to another file system changes it too; that home then resynchronizes, or needs `promote` if it was the holder.

## The seeded test

`go test ./internal/studio/standby -run Random -seeds 2000` runs the real loops on virtual time, with 100 faults per seed: kills, clean stops,
pauses, either link cut, messages that are lost or 20 s late, early expiry, and either copied directories or rollbacks of the coordinator. Each confirmed write must
have seen all earlier ones.

Its first run failed 83 of 2,000 seeds. In one kind of failure, a copy of the standby had taken over, and the other home acknowledged the writes of both it and
its outdated original, which have one key. A standby now names the holder's directory in the TLS handshake. The other kind was the test's: it had
not restarted a copy that held the lease. Afterwards all seeds passed, with 9,165 takeovers.

| Rule removed | Failing seeds of 300 |
|---|---|
| Only a synchronized standby takes over | 212 |
| Out of sync is recorded before confirming alone | 221 |
| The directory ID | 111 |
| Only the synchronized directory's answer counts | 87 |
| The higher counter wins after a rollback | 47 |
| Only an own update, and no read, ends a candidacy, because an earlier update may still arrive | 18 |
| The lease is read before confirming alone | 16 |
| The candidacy is stored before the update is sent | 10 |
| A second round trip follows the candidacy | 0; it has a test of its own |

## On real processes

The time from the signal to the successor's first confirmed write, in six runs each, with one node, 2,000 pairs of 16 pixels and 32 vCPUs at a load
average of 200:

| Signal | Seconds |
|---|---|
| SIGKILL | 9.6 to 10.6 |
| SIGSTOP | 9.9 to 11.0 |
| SIGTERM | 0.4 to 0.5 |

These runs and a review found:

- A clean stop once took 3.8 s, because a connection that had lasted under a second triggered no poll.
- A restored backup took itself for a lone agent until it was fenced. The stored lease is now part of the backup.
- A standby that had removed the lost home restarted without its default ports.
- The removed home kept answering designers' reads, because its standby had been out of sync.
- A used token with the standby's public key would have returned the studio's secrets again.
- An independent check found that a promoted home accepted a revoked token for half a second, until it had compared its decisions. It now serves
  neither tokens nor workers before that. It also found that a waiting copy reported to a recovered cluster, and became the agent. The stored lease now names
  its directory, and a copy does not report. I had taken that case for an inherent limit, although a file-level copy knows what it is.
- A stopped former agent committed a revocation that it had stored while cut off, and its successor then ended all tokens. Keeping the old digest was no
  fix, because the digests would have differed after the merge. Only an agent now commits revocations.

## Limits

These were the limits of the first design. [The lease after a rollback](lease-after-rollback.md) removes the second, the third and the last.

- A block-level image or snapshot of a home has its original's directory ID. Commit points still protect the decisions, and the
  rest returns with the other home. Detecting it would need a log entry per confirmed write.
- If a copy has once been synchronized in its original's place, both may report after a rollback, and the outdated one can name the wrong holder.
- A promotion trusts the owner. An agent that is cut off while its standby is out of sync still serves reads until it connects.
- Both homes have the LAN key and the sealing keys, and removal replaces neither. A removed home that is hostile can pose as the agent to workers.
- Only the home of the enrolled key is a witness of the cluster's generation.

## How long a command waits

A command should outlast a takeover and a restart of the agent, and should soon name `studio standby promote` if neither comes. The
[independent check](promise-check-takeovers.md) tests the first, and a tester's script the second, with a limit of 17 s.

| A standby that is out of sync ends a request | Check | Tester's script |
|---|---|---|
| Never, so the command waits for 45 s | Passed | Failed |
| As soon as the lease has expired | 4 commands failed while the agent restarted | Passed |
| 15 s later, after waiting 2 s for the agent | None did | 18 s |
| 15 s later, at once | 1 failed 0.1 s before the agent listened | 13 s |
| 12 s later, after waiting 2 s (chosen) | Passed, with 373 takeovers | 12 s |

The check's other failures, which had been put down to that rule, were in the client. Each has a test in `agentclient`.

| Symptom | Cause |
|---|---|
| A command failed 12 s into a takeover. | The search ended when neither home listened for 50 ms. It now ends after 4 s of that. |
| Commands dialed only a killed agent. | A long poll's response has the addresses from its start, and replaced newer ones in the shared cache. Comparing the addresses before and after was not enough, because a new standby can have those of a removed one. Answers are now ordered by their requests. |
| A follower of events was late. Nothing was lost. | It knew only a copy's address, or had begun its call before the standby joined. Every long call now probes its home each second, and learns from that. |
| An export failed at a cut-off agent. | The mark of a home that cannot act was in the stream's last message, and not in a header. |
