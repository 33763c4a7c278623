# Retired nodes served the lost history beside a running survivor (review-replica/02)

An independent tester (a model) found it. 178d49d has it too.

- **Symptom.** Two retired nodes returned just after their network, acknowledged invitations, and then set that data aside.
- **Cause.** They wait 0.6 s for a newer membership. It needed the survivor's own connection, whose dial retransmits its SYN only after 1 s.
- **Fix.** A node whose ping predates a recovery also gets the membership on the connection of that ping (transport/reply.go).
  Other nodes get no such reply, because a new node could take an outdated peer's membership for the present one.
- **Test.** `TestSurvivorAnnouncesARecoveryWithoutAnOutboundConnection`.
- **Cost.** None. Older releases discard the reply.
- **Remaining limit.** The answer must still arrive within 0.6 s. `TestKnownBugRetiredNodesServeUntilASurvivorAnswers` shows it. Waiting for
  every peer that has accepted a connection would close it for slow links, but would make a restart depend on a suspended node that hangs.
