# Registering a large model over slow links stopped the cluster

review/06. Found by an independent tester (a model).

**How it showed.** With 40 Mbit/s between the nodes, a model of 49 MB kept all nodes from serving for 8 s. The command failed,
although the model was registered.

**Cause.** The model was one log entry, behind which every other entry and probe waited. Each retry replicated it again.

**Fix.** From feature level 3, a node proposes a model in pieces of 256 KiB, one at a time, and the last piece registers it. A
retry on any node continues after the stored pieces, and a model that is registered or invalid causes no proposal. Abandoned
pieces are deleted after an hour.

**Test.** `TestLargeModelIsReplicatedOnceInSmallEntries`, `TestPiecesOfAModelApplyInOrderAndLeaveNothingBehind`.

**Cost.** A new operation and key prefix. A registration takes one commit per piece, so the default `--timeout` of the command is
now 5 minutes.
