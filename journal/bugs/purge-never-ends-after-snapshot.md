# A purge that a snapshot overtook never ended

ID: replica/06. Found by an independent tester (a model).

The node kept its old store and skipped every later purge. A purge waits until the values of open rounds have moved out of the purged
log segments. The move was written only together with a new commit, and a replaced store gets none.

A drain now writes moved values by themselves. The checkpoint in Pebble stays valid, because a move changes no value.

Test: `TestPurgeMovesValuesOutOfTheLogWithoutAnotherCommit`. Cost: the purge still rewrites the replaced store once before it is deleted.
