# A lossy recovery below feature level 3 skips its rollback

load3/02, found by an independent tester (a model). **Open; no fix was tried.**

A cluster of 178d49d lost its majority before its last node was upgraded. `cluster recover` printed that unfinished mixes fail and that
numbers continue in a new range. The next mix got a complete mix's number, and the rolled-back mix stayed `waiting`.

`applyTick` and `handleRollback` in the state machine do nothing below level 3.

Removing those guards is not enough, by the code: a retired node that returns on 178d49d would ignore the command and diverge. The
recovery's tick would have to raise the level first, with an ordinary `RaiseLevel` entry after it to stop such a node.
