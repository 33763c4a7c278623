# The survivor of a recovery declared its own state diverged

ID: replica/01. Found by an independent tester (a model).

Some seconds after `cluster recover`, the only node stopped serving and advised replacing itself. It had reached the tick of a retired
node's last ping, whose hash belonged to the discarded history, and the comparison never expired.

A comparison now belongs to a Raft ID. Members without one are ignored, and a ping's hash is dropped when its sender's ID changes.
The message tells the administrator to keep every home, and to replace the node only while a healthy majority serves without it.

Tests: `TestHashOfARetiredOrReplacedMemberDoesNotCount`, `TestMetadataOfAnEarlierRaftIDIsForgotten`. The fix costs nothing.
