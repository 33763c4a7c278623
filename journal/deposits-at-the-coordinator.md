# Deposits at the coordinator

These choices were reasoned, and the rejected options were not built.

| Question | Choice | Rejected |
|---|---|---|
| Upload | A delta's header with `deposit` set, so admission, resumption, validation and the history are shared | A call of its own would repeat all four. |
| Round | One entry commits every member's deposit, read from its own key | Filling slots one by one holds copies that each withdrawal would have to find. |
| When | Only while the requester is online | A commit during its sleep leaves hours in which a withdrawal makes the mix partial. |
| Who gets the mean | Only the requester | With two contributors, a partner could subtract its own deposit. It also costs a download per mix. |
| Narrower list | Deletes the whole deposit ([changed later](deposits-under-change.md#a-list-that-loses-a-name)) | Deleting one key leaves the excluded studio's earlier copy of that key valid. |
| New revision | The old deposit serves until the last batch of the new one's keys | Replacing it at the upload leaves requesters without a key if the laptop then sleeps. |
| Superseded deposit | Kept as long as the weights of its mixes | Deleting it at once breaks a download in progress, and the retraining of a lost generator. |
| Deposit ends after the commit | The download is refused, and the requester decides | The coordinator cannot know whether the requester already has it. |
| Metadata | One record per studio, read on demand | The studio's own record is rewritten with every heartbeat. |

`BenchmarkDeposits`, on one node with 8 threads of a busy Xeon, for 500 studios that share with all: storing the deposits and their 250,000 keys
takes 0.41 to 0.49 s, and committing 3,500 mixes of 4 members 0.50 to 0.52 s. A new generation deletes all of it in one entry. With a scan per
deposit that took 2.8 s in one run, more than a node's stall timeout, because each scan visits the earlier deletions. With one scan it takes 0.23 to
0.32 s. That was still quadratic. Now the entry deletes only the lists, and each tick up to 8,192 keys that no list has: the entry takes 20 to 29 ms
for 500 studios and 34 to 61 ms for 1,500 (three runs each, under a load average near 200).

## Live rounds without common hours

A round without a reachable quorum told its available members to wait, and started its deadline with the first delta. Two studios with disjoint
hours therefore committed nothing. From level 4 they deliver anyway, and the deadline starts once the quorum is reachable. Four alternating windows
of two real agents commit 4 rounds instead of none. The cost is one early delta per waiting mix. A round that lacks an approval still asks for none.
