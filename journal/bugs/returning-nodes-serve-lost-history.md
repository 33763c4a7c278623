# Retired nodes served the lost history beside a running survivor (review-replica/02)

An independent tester (a model) found it. 178d49d has it too.

- **Symptom.** Two retired nodes returned just after their network, acknowledged invitations, and then set that data aside.
- **Cause.** They wait 0.6 s for a newer membership. It needed the survivor's own connection, whose dial retransmits its SYN only after 1 s.
- **Fix.** A node whose ping predates a recovery also gets the membership on the connection of that ping (transport/reply.go).
  Other nodes get no such reply, because a new node could take an outdated peer's membership for the present one.
- **Test.** `TestSurvivorAnnouncesARecoveryWithoutAnOutboundConnection`.
- **Cost.** None. Older releases discard the reply.
- **Slow answers.** The answer takes about four round trips, so 0.6 s excluded a survivor 150 ms away, or one lost SYN. A node now waits
  2.5 s for a waived peer whose port has not refused a connection. `TestRetiredNodesWaitForASlowAnswerOfASurvivor` shows it. A restart of a
  majority beside a suspended node whose machine is off or hangs takes 1.9 s longer.
- **No rule helps without an answer.** Take two runs in which two nodes restart after they have suspended the third. In the first, the third is
  dead. In the second, it was recovered alone and is cut off. The two have the same files and receive the same messages in both. They are
  promised to serve in the first, so they serve in the second. A longer wait only moves the bound.
  `TestKnownBugRetiredNodesServeUntilASurvivorAnswers` shows it.
