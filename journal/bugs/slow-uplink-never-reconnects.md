# On a slow uplink, an agent never reconnected

rounds/06. Found by an independent tester (a model).

**How it showed.** At 3,000 bytes per second, one reset with an unanswered delta of 31 KB left the agent without a session for
good.

**Cause.** The delta travelled in the message of the `Hello`, which a node must receive whole within 8 s.

**Fix.** That message takes only the requests that fit its limit of 8 KiB. A larger one follows in the next message, without a
round trip.

**Test.** `TestHelloDoesNotWaitBehindALargeUpload`.

**Cost.** None.
