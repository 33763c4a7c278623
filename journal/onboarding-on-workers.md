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
no pairs in memory for a remote training. A lost file is decoded in the agent, one at a time and without a slot: a wait for a slot can be a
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
