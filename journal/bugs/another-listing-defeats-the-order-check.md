# An open page defeated the order check of `style split`

review2-agent/04, found by an independent tester (a model).

**Symptom.** With the owner's page open, a split after an addition that had swapped two groups made the wrong one private.

**Cause.** c0871d4 compared the groups with the last listing of any client, and the page lists them every 10 s.

**Fix.** The agent remembers that it has listed two orders, and refuses the next split once.

**Test.** `TestSplitIsRefusedIfTheGroupsHaveAnotherOrderThanListed`.

**Rejected.** A fixed order for the life of the agent would differ from that of `dataset check`. **Cost.** One needless refusal if
the owner has seen only the new order.
