# After a pause of the node, records were dated before the pause

tools/04. Found by an independent tester (a model).

**How it showed.** Commands that waited for a paused single node got the time of its last tick before the pause.

**Cause.** Records take the time of the last tick, and nothing ordered a tick before the first commands.

**Fix.** A leader that finds its process was paused for a second proposes a tick before any further command.

**Alternatives.** The proposer's time in each command would let any follower with a wrong clock date records.

**Test.** `TestFirstCommandAfterAPauseFollowsANewTick`.

**Cost.** None.
