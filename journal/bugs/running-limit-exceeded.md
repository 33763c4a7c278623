# A partner's pause started the whole queue, and all of it then ran at once

rounds/08 = agent/21. Found by an independent tester (a model).

**How it showed.** With a limit of 2, 20 mixes ran. With the defaults and 10,000 mixes, thousands started during a pause, and none
completed after it.

**Cause.** A member pauses a mix only after its start, so each queued mix looked runnable, started, and freed its slot by waiting.
A waiting mix resumed without a check of the limit.

**Fix.** From feature level 3, a waiting mix that could resume at the limit returns to the queue, with its versions and its open
round. A queued mix does not count on a member once the limit of the requester's mixes waits for that member, model and style.

**Alternatives.** Counting a pause for the whole studio would let one missing trainer block its other models and styles.

**Test.** The script `queue_limit` of `TestScripts`, and `TestLimitOfRunningMixesHoldsAfterEveryCommand`.

**Cost.** A mix can be `queued` again after it has started. If as many mixes as the limit wait for one style, further ones with it
stay queued even if they could run.
