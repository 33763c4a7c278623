# A choice on a fenced agent undid a later withdrawal

review3-home/01, found by an independent tester (a model). Release 178d49d has it too.

- **How it showed.** `studio share all` failed on a fenced copy of a home, or succeeded on a copy that had never connected. The acting agent then had `studio share none` confirmed, and stopped. The copy took over and shared with all, and a partner created a mix with the style.
- **Cause.** The choices of a process that had had no session counted as later than any consent of the coordinator. A process can stay in that state for any time, while another agent changes the consent.
- **Fix.** After a change that this home has not made, only the choices of calls that are still open count. Those calls end after that change, so they are the later decision. Sessions no longer matter. See `consent/change.go`. A lower revision now counts as such a change too, because another home may have withdrawn after a restore of the cluster.
- **First fix (ed280c7).** A failed change on a fenced agent ended its session. It missed the copy that was offline.
- **Why an offline choice cannot stay.** "The other home withdraws, then this one widens offline" and the reverse order leave the same state in this home and at the coordinator. Comparing values per style does not help, because `share none` for a private style changes none. Clocks do not either: wall clocks differ, and a monotonic one stops during a suspend.
- **Replaced tests.** The cases `choice-after-start` and `restored-coordinator`, and `TestRestoredAgentWidensOnlyWhatItsOwnerSets`, required that such a choice stays. They now require that it is discarded, and that a choice in an open call or after the comparison stays and widens nothing else.
- **Cost.** A restored or copied home loses a widening that it accepted offline, if the consent changed after the copy. The command says so beforehand, and the log afterwards.
- **The same kind.** Another home's change was not detected if it equalled, in value and revision, a lost request of this home, or if it brought a restored cluster back to this home's revision. Each request now has a random change ID, which the coordinator stores from feature level 3. Treating every lost reply as a foreign change was rejected: a studio with one home would lose choices at a failover.
- **Changes without an ID.** Below level 3, or if the other home runs 178d49d, both coincidences remained at first. Such a change now always counts as foreign, and the record holds the digest of its revision's consent. The cost, below level 3 only: after a lost reply, a home loses a later widening that it accepted offline. `TestKnownBugChangeWithoutAnIDIsTakenForAnEqualLostRequest` became the case `lost-request-equal-to-no-id`.
- **Open.** A restore of the cluster loses revisions, and changes without an ID then bring it back to this home's revision with an equal consent, or to the revision before this home's join. No fix is possible with what the coordinator stores: its answer is the one that it gives if nothing has changed, and discarding the choices then would discard every offline widening. The same holds for a removal below level 3. See `TestKnownBugEqualChangeWithoutAnIDAfterARestoreIsNotDetected`.
- **Tests.** `TestOfflineChoiceOfACopyDoesNotUndoAnotherHomesWithdrawal`, `TestChoiceOnAFencedAgentDoesNotUndoALaterWithdrawal`, `TestPendingChoiceCountsUnlessAForeignChangeMayBeLater`.
