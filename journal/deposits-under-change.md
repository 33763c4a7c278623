# Deposits while studios change their pairs and lists

## Problem

The rules for deposits held for studios that change nothing while mixes run. Independent testers (models) changed things, and found four faults of
the design. The figures are single runs of their scripts on a shared machine. Except where a figure is given, the rejected options were reasoned and not built.

## When consent counts

Consent counted at the download. A mix that then waited for the requester's active hours drew a client's mark (darkness 0.7) after its confirmed withdrawal.

| Option | Why not |
|---|---|
| Ask again when the slot is granted | A training can be suspended for hours too, and a stored generator outlasts a restart. |
| Ask again before storing the generator | It adds a round trip to every mix, and leaves the same window before the completion. |
| Replace a deposit in every mix at its withdrawal | It needs a second rule for reused generators, and the agent still has to discard what it has stored. |
| **`CompleteMix` checks every deposit and origin, and the generator is hidden until then** | No further round trip. A refusal makes the agent start again, where `GetDeposit` already has every rule. |

The mark's darkness is now 0.01. The cost is that a generator appears one round trip later, and not at all while the coordinator is unreachable. A pause of a partner
now also holds the mixes that have downloaded its deposit. An agent of 2f407166 would repeat the refused request forever and draw meanwhile, so for a request without
`replacement_count` the coordinator drops the partner, which is the only event that makes such an agent discard a generator.

A finished mix has no second completion, so the agent asks again before it stores a lost generator that it has trained again.

## A shorter list

With that check, each change of a list would restart every unfinished mix. It already did for those that had not downloaded: of 200 mixes, 36 completed in
130 s and 16 MB, and some dropped the partner after 16 replacements.

| Option | Why not |
|---|---|
| Keep the deposit, and check the present list at each delivery | A studio that is removed and added again would regain the old deposit. |
| Store the intersection of all lists with each deposit | Up to 1,000 names in each of 512 records, which every commit rewrites. |
| Delete the removed studios' keys | A group key's set also serves other styles. |
| **Keep the deposit only for the unfinished mixes that have it** | Their cohorts are known, and a mix with a removed studio drops the partner for good. |

Such a deposit shapes a reused generator only in a mix that has the same deposit. A style can therefore have several trainings in progress, each shared by the mixes that may
use it. Before, each mix that was refused the first one trained alone. All 200 mixes now complete in 19 s and 2.3 MB, against 13 s and 1.4 MB without changes.

## A list that loses a name

That still ended the deposit for every later mix, and with it each kept generator that it had shaped, also those of other partners. The figures here and in the next section are from
100 mixes among 10 studios at 16 pixels, with uplinks of 1 Mbit/s. The three busiest replaced an unrelated name every 2 s.

| | Partners trained, of 266 | Uploads of deposits | Sent by all |
|---|---|---|---|
| No changes | 69 | 0 | 82 KB |
| The deposit ends | 173 | 14 | 259 KB |
| **Only the removed studios' keys end** | 69 | 0 | 93 KB |

Both objections above hold only for a group key. A deposit that was made under a list has its own key set, so deleting a key affects nothing else, and a studio that is added again needs
its owner's agent. A removed studio knows the key only if it has downloaded that same deposit. Each delivery also checks the present list against the whole cohort.

- Going from `all` to a list still ends the deposit, because studios that join later get the group key. So does a restriction of a parent style, after which the agent may have to train again.
- Keeping the ended deposit's record for the kept generators alone was not built. It would save their training once per style.
- One command deletes at most 4,096 single keys, because a studio could otherwise cause millions of deletions with each. Further deposits end as a whole.

## Styles that deposit per mix

Each mix had its own upload of the same weights under a new key. With real photos that is 27 KB, so a studio in 100 mixes needed over 20 s of its uplink.

| Option | Why not |
|---|---|
| Upload several at once | It hides the round trips, and the bytes remain. |
| Let the coordinator copy a deposit for another mix | A digest identifies a record, its payload and its keys, and each requester would download it again. |
| A standing deposit that the coordinator uses only while the owner is online | The coordinator would enforce the consent, which is what such an owner has refused. |
| **The agent grants the stored deposit to up to 64 named mixes per call** | The coordinator kept it anyway, for the finished mix. |

With every second studio depositing per mix, the uploads fell from 205 to 5, the busiest uplink from 942 to 49 KB, and a node's CPU time from 25 to 18 ms per mix, against 15 without such studios.
The trainings stay at 132: a generator that such a deposit has shaped serves only mixes that also have that partner, because the owner has agreed to no other.

Keeping every generator of a partner, instead of the latest, would save 8 of 160 trainings among 12 studios, and 5 of 530 among 40 (simulated), so it was not built.

Agents of 2f407166 can use a granted deposit, and still upload their own for each mix. With four of them among seven studios, all 60 mixes completed and the history verified.

## What those two changes gain

120 mixes in 8 s among 12 studios at 16 pixels, with uplinks of 1 Mbit/s and round trips of 100 ms, on 32 idle cores. Each cell is the range of three alternating runs, in seconds from the request to the
stored generator. All mixes completed, and every history verified. The later build also has [the shared approvals](bugs/concurrent-approvals-time-out.md), which concern only the last row.

| Load | Median before | After | p99 before | After |
|---|---|---|---|---|
| No changes | 0.14 | 0.14 | 0.31 to 0.38 | 0.34 to 0.37 |
| The three busiest add pairs every 2 s | 0.18 to 0.19 | 0.18 | 0.34 to 0.37 | 0.33 to 0.39 |
| They replace a name every 2 s | 0.24 to 0.26 | 0.14 to 0.15 | 0.81 to 0.87 | 0.35 |
| Half have no offline use | 7.8 to 8.1 | 0.48 to 0.49 | 17.7 to 18.4 | 0.86 to 0.95 |
| Half require approval, which a script gives at once | 13.6 to 13.9 | 0.89 to 0.91 | 24.1 to 24.7 | 1.23 to 1.25 |

A grant needs three round trips, or 0.3 s, before any training: the request and its event at the partner, the grant and its event at the requester, and the download. An approval adds up to five for its commit,
and one for the list of deposits under the new commit point. An addition made no request wait, because a mix's tasks preempt the update. A deleted pair still makes that studio's mixes wait for its whole one-time training.

## Which commit ends an upload

Every commit changed the token, and adding a pair is a commit. A round sent up to 8.6 MB.

- The coordinator counts the commits since the last restriction, and accepts their tokens. It tells a restriction from the consent, the withdrawn styles and
  the digests, so agents of 2f407166 gain too. A veto needs no token: it drops the member.
- A count per style was rejected. A live round's delta does not name its parent styles, so the node cannot tell which restrictions concern it.
- Instead, a node reads an outdated body to its end and keeps it, and the agent keeps the sealed deposit. The repeated offer then sends nothing. Refusing early, as before, wastes the bytes
  in flight. The agent forgets the sealed bytes before it wraps any key, so no removed studio can hold their key.
- We first took the token for the only cause. With five new private pairs a second, a delta still took 13 attempts and 455 KB: each sketch without a fingerprint aborted
  the uploads of all shared styles. It now only delays their start, and the delta takes one attempt and 378 KB.

## What a refresh needs

The published revision is both too new (it precedes the deposit by one training, for as long as pairs arrive) and too old (the partner may not have scanned).

| Option | Why not |
|---|---|
| The revision published at the request | The partner may skip it, and it lacks the pairs that were not imported. |
| The second deposit stored after the request | Without additions there is none. |
| A deposit per refresh | 85 KB of uplink each, although usually nothing has changed. |
| **An online agent waits once for its update, and confirms a deposit** | It is the wait of live rounds. It costs a scan and a round trip per refresh. |

An offline partner's deposit must have the revision published at the request or now. An agent announces in its profile that it confirms, so that no refresh waits for an older one.

## The limit

One limit of 512 covered standing deposits, those of waiting mixes, and those kept for finished ones, so waiting mixes starved the others.

| Option | Why not |
|---|---|
| Deposit only when every other member is ready | Two such partners that are never online together would never mix. |
| Evict the deposits of waiting mixes | The agent uploads them again, without an end. |
| Store each with its mix, like a head | It needs a migration and a paged listing. It is the way to remove the last bound. |
| **A bound per kind** | Standing deposits and those of finished mixes have 512 each. An agent makes at most 1,024 for mixes that wait for an absent studio, and serves the other mixes first, up to 4,096 in all. |

A studio's deposits can thus take 1.6 GB instead of 0.2 GB at the largest size, and 350 MB with real photos. A deposit for one mix now advances only that mix, and a batch
decodes each list once for all waiting mixes.

## A recovery that loses nothing

Every recovery ended all deposits, so a generator that was lost afterwards could not be trained again. Without a warning nothing is lost, but only if the
administrator is right that no survivor is an old copy. The options were reasoned and not measured.

| Option | Why not |
|---|---|
| Keep the deposits | After a wrong confirmation, a withdrawn style would serve for as long as its owner is off. |
| Keep them only for finished mixes, as superseded | An agent lists no superseded deposit, so a pair that was deleted meanwhile would end none. |
| **Keep them listed, and suspend them until the owner's next complete report** | A mix waits for that partner's agent, as it did before, and nothing is uploaded again. |

After a wrong confirmation, a lost withdrawal that is no record of the decision log takes effect only with the agent's next plan, just after its report.
