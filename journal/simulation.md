# Simulation

## Problem

The simulator must run the real commands without root, give each studio one shaped link for all its connections, and
partition any process, on a host whose cores the studios saturate. Several simulations may run on that host at once.

## Decisions

| Question | Choice | Not built, and why |
|---|---|---|
| Where to shape | One HTTP CONNECT proxy per process, inside the simulator. It knows both ends, and studios need proxy support anyway. | `tc` and network namespaces need root. A forwarder per node does not know the source. A limiter in the agent is not outside the agent. |
| How to shape | A FIFO queue in virtual time, reserved up to 100 ms ahead, in segments of 10 ms. | Sleeping for each segment's transmission turns every late wake-up into lost rate. |
| Node ports | A block of 16 ports below the ephemeral range, locked by a listener on its first port. | A port from `:0` can be assigned to another socket while its node is killed. |
| Copy for `rollback` | Copy while the process runs, then pause it and copy only what changed. | One copy under a pause is a hidden fault that grows with the state. A copy from before second 0 holds no acknowledged delta. |
| Lower bound | The dual of the linear program that assigns each round's quorum, by multiplicative weights. Every iterate is a valid bound. | Letting each studio skip everything that it may ignores that two overloaded members of one cohort cannot both skip. |

## Measured

AMD EPYC Zen 5, 32 vCPUs, shared with other jobs.

The shaper was measured with 40 links of 1,000 kbps and 80 ms over real TCP, during a peak run, at a load average of 74:

| Measure | Expected | Measured |
|---|---|---|
| 1,250,000 bytes on every link at once | 10.04 s | 10.09 to 10.14 s |
| Round trip of 1 byte | 80 ms | min 80.6, p50 93, p99 125 ms |

So the rate holds within 1% under load, and the delay does not: a round trip needs six wake-ups, counting the two ends',
and each waits for a core. The error only ever makes a run slower.

Fault runs, each with every mix complete, no violation and no refused round:

| Run | Result |
|---|---|
| `node-faults.json`, synthetic deltas of 500 bytes | Uploads in flight were acknowledged within 0.24 to 0.26 s after a kill, wipe or rollback; 1.3 to 1.9 s after a pause; 1.7 to 3.0 s after a partition; and 3.2 s after all nodes were killed for 2 s. |
| `peak-faults.json` | 0.94 s after the leader was killed with 231 rounds open, and 0.29 s after a follower was wiped. One election. |
| `studio-faults.json` | No election. |
| The earlier `small.json`, synthetic deltas of 390,000 bytes | p99 230 s against a bound of 203 s. Accepted deltas were 98.5 to 99.0% of each uplink's bytes. |

With one studio killed permanently, its 8 unfinished mixes ended `partial` (6) or `failed` (2, which it had requested) and
named it, 5 minutes later.

## Deposits

| Question | Choice | Alternatives |
|---|---|---|
| What `--cold` times | The agent waits inside its one-time training, before the deposit's stage, and runs that stage with its slowdown | Holding back only the upload omits 11 CPU-seconds per style. Timing the teacher too measures work that live rounds never timed. |
| The setup's cost | No slowdown, and `--training-cache`. It copies the agent's own stored training, which the agent accepts only for the same pairs. | Without it, `sleep.json` trains 120 styles of about 2 CPU-minutes, of which 10 differ. With it, the setup took 367 s once on a loaded host. |
| The cost of a new and of a reused style | Least squares over the requesters' totals. It includes repeated trainings, so it overstates the required work by those. | The agent counts both as one kind of task, because a reuse can turn into a training. |
| Omitting one mix in a hundred | A style's training is saved only if all its mixes are omitted, so they share the saving. This is exact for one omission. | Charging a training to its first mix lets three omissions remove most of a requester's styles. Enumerating subsets is exponential. |

The first real-photo peak took 21.2 s at p99 against a bound of 12.1 s, on a host at a load average of 100. It also marked 182 of 300
mixes as poor, through 3 of the 10 styles. A speed figure therefore needs the count of poor mixes beside it.

## What failed

The bound first used the mean costs of all requesters. On an idle machine it gave 21.2 to 24.2 s, above the measured p99 of 20.3 to
23.4 s. The probable cause is that CPU time is inflated during the first seconds, when all hardware threads are busy, while the laptops
work on after that. With each requester's own lower costs, the bound is 14.6 to 17.2 s for a p99 of 20.7 to 21.3 s.

The setup polled every agent through a new HTTP client, each of which kept its idle connection. With 120 studios and minutes of
training that exhausted 20,000 file descriptors. Runs with 40 studios had stayed below the limit.

The children first shared the simulator's process group. A background run with a permanent `pause` then lost its processes to
SIGHUP when its shell exited: the kernel hangs up an orphaned group that has a stopped member. On Linux each child now has
its own group, and the parent-death signal ends it.

A run with 1,000 studios seemed to hang after its last mix: on a loaded host it had no report 2 minutes later. It was decoding 2 GB
of history on one core, twice. Lines are now decoded in parallel batches and visited in order. `verify` on that history went from
25.7 s to 8.7 s, with the same CPU time (one run each).

## Known limits

- `max_ack_delay_ms` includes an upload's transmission, which is 3 s for 390,000 bytes. It measures failover only with small deltas.
- The compute bound uses measured CPU time, which grows when hardware threads share a core: 38 to 45 s for the same peak
  scenario and commit.
- Linux carries a process's peak RSS across `exec`, so a node's `peak_rss_bytes` is at least the simulator's RSS when the node started.
- Every studio is its own process, also with synthetic deltas.
