# A late copy of a repeated call took effect

history/04 and history/05. Found by an independent tester (a model).

**How it showed.** After a stall of 1 s between nodes, a refused `mix create` created its mix later, and an older profile or pause
replaced a newer one.

**Cause.** A client repeats an unanswered call on another node, while the first proposal stays valid. Only `SetSharing`, `Leave`
and the administrator's calls carried a revision.

**Fix.** The client sends its token and an epoch with every unary call, and raises the epoch after each attempt without an answer.
From feature level 3, `Apply` stores the highest epoch, also for a command that it refuses, and refuses a lower one. That covers
`CreateMix`, `CancelMix`, `DeleteMix`, `DropMembers`, `ApproveMix`, `CompleteMix`, `SetSharing`, `SetProfile` and `PauseMixes` in
one place. A node no longer repeats such a proposal itself. `Leave` keeps its revision. An upload or a claim is bound to its round
and digest, and a skip is only a hint.

**Alternatives.** A sequence number per call would refuse concurrent calls that arrive out of order. A number that the node
assigns would miss a node that is paused before it reads the request.

**Test.** `TestLateCopyOfACallHasNoEffect`.

**Cost.** One header per call, and up to 8 epochs per studio. A call that is in flight during a failover may be retried after 250
ms. Agents of earlier releases are not protected.
