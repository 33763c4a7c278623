# Imports and one-time training on workers and several cores

## Problem

With a 2-slot laptop, three workers and 20,000 pairs in 15 styles, the workers did 0.3% of the work before the first mix. They were never
given a real sketch, and one style's training, for which all others wait as their parent, used one core.

## What goes to a worker

| Option | Outcome |
|---|---|
| A worker runs a whole import or training | Not built. It would need the files, the cache and the checkpoints. |
| One scheduled job per file, awaited by an import that holds a slot | Not built. With one slot, the import waits for itself. |
| The work stays in the agent, and its two pure functions are leased (chosen) | `dataset.ImportImage` and `Model.Pretrain` are replaced through the context. The library did not change. |

After a worker's failure the agent simply calls the work again, which reads the checkpoint that the heartbeats have delivered. So it keeps
no pairs in memory for a remote training. At first that second attempt stayed in the agent, behind its two busy slots, while other workers were idle.
Now it takes the next free slot, until it has lost three leases or a worker reports a failure. A lost file is decoded in the agent, one at a time and without a slot: a wait for a slot can be a
wait for the import that waits for this file.

The permission is a widening in the decision log, and its denial a restriction that counts as a revocation. A flag in the worker's record
would have come back with an older copy of the home. The input is a separate stream, checked for each chunk.

## Slots have classes

The scheduler counted slots, and a second semaphore bounded the agent's own. A job that could not use the free worker held its grant while it
waited for a training of minutes. Now the scheduler assigns a class (remote, trusted, training, local), and the semaphore is gone. Further slots of a
parallel loop are jobs with a rank; before, they were only idle slots, so 14 other imports kept the awaited one on one core.

Two wrong guesses:

- That a slot may vanish between a result and the next poll. With a result every 20 ms, that moved the first training to a worse machine.
  A slot now stays for 500 ms.
- That a result ends the lease before the next poll arrives. It raced, a one-slot worker counted as two, and it got the first training instead
  of the 2-slot laptop. Only real processes showed it.

A training cannot move, so it waits for the class whose machine has more slots.

## One training on several cores

The stages depend on each other, so one training stays on one machine. The loops over pairs were already parallel; the teacher's steps,
58% of the time, were not. A step of 10 ms now has four parallel sections: the shards' forward passes; the tone losses beside the critic's
updates; the backward passes; the optimizer, by parameter. The shards are fixed and their gradients are summed in order, so the base is
bit-identical on 1, 2 and 5 threads.

| Shards | CPU ms per step on one thread, mean of 6 on a loaded host |
|---|---|
| 1 | 12.7 |
| **2** | 12.4 |
| 4 | 14.4 |

Four shards would use a fourth core, but cost 15% on the laptops and one-slot workers, which are the usual case. The deposit's steps, 7% of a
first training, stay serial. They are all of `simulate --cold`'s added work, and its slowest studios have one slot, so more cores cannot help it.

## Waste

CPU seconds on a loaded Xeon at 256 pixels, from profiles of a style that starts from a parent (38 s before):

| Change | Before | After |
|---|---|---|
| The sketch's layout planes are warped at half resolution, without the depth that was discarded | `Remap` 2.7 | 1.1 |
| Distance transforms skip the mask and use vector passes; the same values | 2.8 | 1.2 |
| Enlarging is separable; the same values | `Generate` 1.1 | 0.4 |
| The training's own drawings use Winograd's algorithm | 13.5 ms each | 8.5 ms |
| Groups are searched once unless there are any | 2 searches | 1 |

A first training of 200 pairs gained only 3.5% (105.4 to 102.1, 8 runs each, without the faster samples), because convolutions are most
of it. Its quality did not change: over 4 styles and 2 seeds, the held-out error was 0.385 before and 0.384 after, and the verdict's loss of the
shared generator 0.54 and 0.54.

## Memory

| Change | Gain |
|---|---|
| Layout planes stored at half resolution, and interpolated for odd crops. Only even crops would be exact, but would show each pair in one phase. | 35% of the prepared photos |
| The training pairs are indices instead of a copy | 256 KB per pair |
| The pairs and the parent's samples are released when no stage needs them | 100 MB in the last stage |
| Only one slot of a worker takes trainings, by default, and borrows two more | The peak does not grow with the slots |
| A worker keeps three bases instead of all | 36 MB per style |
| At most two remote trainings have their pairs or result in the agent | 14 children start and end together |
| The collector's growth is 48 MB | A fixed GOGC of 15 had the same peak, and took 143 CPU-seconds for imports of 60 |

## Tapes

A profile of allocations showed 5.8 GB of tape memory for one style with a parent, and 32 GB in an agent's onboarding. The finder, the teacher and the
generators each had a `sync.Pool` of tapes of up to 35 MB. Such a pool keeps a value per processor and drops it after two collections, and the limit of 48 MB
above had made collections frequent. The rows are single runs of that training on a loaded Xeon, each with the rows above it. The base has the same bytes in all.

| Change | CPU-seconds on 1 and 3 threads | Peak memory on 1 and 3 threads, MiB |
|---|---|---|
| Before | 45.2, 52.4 | 383, 500 |
| One free list that drops a tape after 5 to 10 idle seconds, and the verdict's test set is built last. The profile attributes the time to the first. | 39.1, 41.8 | 337, 466 |
| The samples that the base omits, and the training's tape, are released before the verdict | 3 threads: 43.0 | 3 threads: 391 |
| A tape merges its chunks, and a training holds one only in the stages that use it | 3 threads: 43.9 to 41.2, on a later teacher | 376 to 369 |

The last row matters in a process that trains several styles. There each chunk had grown to the largest tensor of any network, and a worker's four tapes
had 215 MB. With real photos and three workers, the peaks were:

| State | Slots per worker | Agent, MiB | Worker, MiB |
|---|---|---|---|
| Before | 2 | 1,113 | 544 |
| Without the last row | 4 | 998 | 588 |
| All | 2 | 943 | 465 |

The 7.9 GB of short-lived planes remain. Allocation was 8% of the CPU time with the tapes, which had 39% of the bytes.

## Why 12 workers give less than 4 times the laptop

Every other style starts from the first, so no number of workers ends before the first training plus one other. On the Xeon at a load average of 30 to 70,
the laptop alone took 384 s, and 12 one-slot workers 120 s: 3.2 times. The first mix took 68 s of those, and a child about 30 s on one slot, so the
roofline is about 3.9 times. The remaining 22 s, which were not profiled, include the transfers, two at a time.

A Zen 3 with procedural photos, whose host was contended for a part of the runs, gave:

| Workers × slots | First style, s | All styles, s | Peak of the agent; of a worker, MiB |
|---|---|---|---|
| None | 224 | 710 | 1,006 |
| 3 × 2, at the same time | 219 | 398 | 958; 564 |
| 12 × 1, afterwards | 112 | 187 | 981; 464 |

Release 88e3997 had not trained one style when those runs ended.

Reaching 4 needs a shorter serial part. Starting the children from the parent's teacher, before its deposit and verdict, would save about 15 s, but a
style's sources and version would then have two stages. It was not built. Faster children lower the ratio.
