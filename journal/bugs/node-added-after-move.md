# A node that was added after a move never joined

**IDs:** operator/07. **Found by** an independent tester (a model).

**How it showed.** The new node dialled the addresses from before `cluster move`.

**Cause.** Its mapping came from the administrator's home, which had missed the move or had stored the new addresses as the old ones.

**Fix.** The mapping comes from a running node, in its roster.

**Test.** `TestNodeJoinsThatAHomeAddsWhichHasMissedAMove`. **Cost.** None.
