# One wrong clock decided the expiry of invitations

**IDs:** cluster/07. **Found by** an independent tester (a model).

**How it showed.** With one node 4 days behind, a new invitation had expired, and an expired one was accepted.

**Cause.** The invitation and the enrollment each took the clock of the node that got the call.

**Fix.** Nodes announce their wall clocks to each other, and both calls use the median. A peer's last value advances by the monotonic
clock while it is down. The logical clock was rejected: it stands still during an outage, which would extend every invitation.

**Test.** `TestNodesAgreeOnTheTimeDespiteOneWrongClock`.

**Cost.** A few bytes in each ping. A node that has heard only one peer since its start takes the later of the two clocks.
