# A request that had failed at the standby undid a later withdrawal

- **Found by** an independent tester (a model), under load.
- **Symptom.** While the link between the homes dropped packets, sharing with all failed at the standby. The owner then withdrew at the agent. When
  the link returned, the agent shared with all.
- **Cause.** The standby wrote the request to an idle connection. After the close, its kernel kept sending it.
- **Fix.** Each forwarded request has a new connection, so a cut-off standby fails before it sends anything. Those connections, and a command's over the
  LAN, are reset when they close, which discards their unsent bytes.
- **Cost.** One TLS handshake per forwarded request, which was not timed.
- **A browser's own connection** can still deliver a request late. Its `base_tag` hashed only the consent, which a repeated withdrawal leaves equal.
  The tag now also names the style's last statement.
- **Left.** A script's request without a tag can still apply late. See [the other decisions](late-command-undoes-restriction.md).
- **Tests.** `TestEachForwardedRequestFollowsItsOwnHandshake`, `TestClosedConnectionToAnAgentIsReset`,
  `TestDelayedSharingCannotUndoARepeatedWithdrawal`.
