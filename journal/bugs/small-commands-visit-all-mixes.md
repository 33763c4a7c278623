# Small commands cost Apply milliseconds each

- **Found by** timing each command on the largest state.
- **Symptom.** Beside 10,000 live mixes, a `SetProfile` of 9 bytes took 3 ms and was admitted 500 times a second. One `PauseMixes` took 1 s.
- **Cause.** The rate charged only a request's size, and `PauseMixes` could repeat a number.
- **Fix.** A command is charged for each live mix that it visits, and the node removes duplicate numbers. See [costly
  requests](../costly-requests.md), which also names what is left.
- **Cost.** A studio in 10,000 live mixes gets 5 such commands per second and node. Below 75 mixes nothing changes.
- **Tests.** `TestCommandThatVisitsLiveMixesIsChargedForThem`.
