# A skip decision visited every live mix of its members

K18. Recorded by a developer (a model).

**How it showed.** By reading the code: each estimate of a load visited all live mixes of a studio, of which 10,000 per requester
may be queued. A removal at feature level 1 visits all mixes of the studio.

**Cause.** A studio had no index of its running mixes, which alone count for its load.

**Fix.** It has one now, so an estimate is bounded by the limits of running mixes, which hold from feature level 3. No result
changes.

The removal at level 1 is open. Its effect must equal that of 1dd2685, which deletes every row in that one command. Level 1 lasts
only while a node of that release is a member.

No change of this release removes that delay. A node of 1dd2685 can propose the removal itself, and applies it in one step whoever
proposes it. Steps on the newer nodes would give the commands between them other results than on that node, and the answer, the
list of style holders, depends on every mix. Refusing the removal until the upgrade ends would keep a studio's heads against its
will. In memory, on one core of a busy host, the command took 80 ms for 10,000 ended mixes and 353 ms for 50,000. A store on disk adds
its reads, which were not measured. No answer is wrong, and the logical clock expires nothing meanwhile.

**Test.** `TestLevel2LogsReplayBitForBit` for the results. `TestRemovalAtLevel1ReadsABoundedNumberOfMixes` is an expected failure.

**Cost.** One more map per studio.
