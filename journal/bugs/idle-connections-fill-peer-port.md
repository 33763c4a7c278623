# Idle connections to the peer port kept a restarted node out

A lead of an independent tester (a model), reproduced on separate processes.

- **Symptom.** With 700 silent connections to each of two peer ports, renewed when closed, the restarted third node had not rejoined after
  20 s. Without them it took 0.3 s.
- **Cause.** Each held one of 256 slots for the 2 s of its handshake. A peer waited in the backlog for longer than its own 2 s.
- **Fix.** When no slot is free, a new connection closes the oldest that is not authenticated. The node now rejoins in 0.4 s.
- **Test.** `TestIdleConnectionsNeitherDelayNorDisplaceAPeer`.
- **Cost.** None measured. A flood of about 250 connections within each handshake's round trips would still close a peer's.
