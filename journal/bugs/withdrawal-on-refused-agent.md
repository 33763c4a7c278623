# A withdrawal on an agent with a replaced key reported success

clients4/05 = operator4/08, found by two independent testers (models).

- **How it showed.** Another home had joined with `admin invite --replace`. On the old one, `studio share none`, `policy`, `describe` and `pause` exited with 0, while the new home kept sharing. So did `describe` and `pause` on a copy of a home that had not yet been told that it was fenced.
- **Cause.** `checkInForce` read only the session's last fence. A rejected key counted as an outage, and so did a session that had no answer yet.
- **Fix.** After the change is stored and enforced, `checkInForce` calls the coordinator. An answer shows that this agent acts, or that the studio is removed, so that none does. A rejected key or authority fails the command. Only without an answer does the session's last refusal decide.
- **The same mistake.** `studio pause`, `resume`, `style add`, `style split` and the release of held pairs had no check. `studio leave` already failed, and now gives the reason.
- **A fence that outlasts an outage (a lead).** A veto still fails on an agent whose last answer was a refusal, even if the other agent has since stopped. This agent sees the same if it alone is cut off and the other one keeps uploading, so success would be a wrong answer. The veto is stored, enforced and sent later, and the message now says that it is not in force only if another agent acts. An outdated fence no longer fails a command once the coordinator accepts the agent.
- **A restart during an outage.** The first fix kept the refusal only in memory, so the same commands exited with 0 again. The store now holds it, with the fingerprint of the refused key. A synchronized session or a new key ends it. It costs one fsync when the refusal changes.
- **Limit.** An agent that has never been refused, or has since lost its store, cannot know of another one during an outage, and reports the outage as the only agent does. The commands [now fail during any outage](unconfirmed-restriction-succeeds.md).
- **Cost.** One read per command. During an outage, those commands return after 5 s, and `share`, `policy` and `veto` after 6 s instead of 5 s. The change is enforced before the wait. A proxy that intercepts TLS looks like a replaced authority, and fails the command too.
- **Tests.** `fenced_decisions_test.go` in `internal/studio`.
