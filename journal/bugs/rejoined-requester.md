# A partner is dropped after its requester has joined again (rejoined-requester)

Found by an independent checker (a model), once in 2,144 mixes under faults.

**Cause.** The revocation deletes the keys that are wrapped for the requester. The partner keeps the key of its latest deposit only, so it
cannot wrap that of the superseded one in the mix's version again.

**Not fixed.** The remedy would keep the keys of superseded deposits while a mix uses them, and let such a mix ask for one. It is untried.

**Test.** `TestRequesterThatJoinsAgainKeepsASupersededDeposit`.
