# A node keeps the interrupted body of a withdrawn deposit (withdrawn-partial-body, open)

- **Found by** reading, and shown by a tester (a model) with the Go client and a real node.
- **How it showed.** A deposit of 164 KB was cancelled halfway, and its style was withdrawn. A repeated offer 110 s later sent only 83 KB. After 130 s, it sent everything.
- **Cause.** A partial body is stored under its studio, digest and size. The node cannot tell a cancelled upload from a lost link, and serves the bytes to nobody.
- **Not fixed.** Dropping a studio's bodies at each restriction would repeat the uploads that it does not concern, which `TestBodyIsSentOnceAlthoughARestrictionOutdatesItsOffer` forbids.
  Dropping only the right ones needs the offer's header, which the notes between nodes lack. Neither was built.
  The receiving node could keep the header, and tell its peers with the existing empty note. But the state records no withdrawal by style, only a token that every restriction changes. So that node
  learns of one only if it serves the commit itself, which misses the agent that has reconnected elsewhere. That partial fix was not built either.
- **Test.** `TestNodeDiscardsTheInterruptedBodyOfAWithdrawnDeposit` is an expected failure.
