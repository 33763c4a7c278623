# Idle connections to an agent's LAN port took all its file descriptors

A lead of an independent tester (a model).

- **Symptom.** The agent could open no file, and paused its training.
- **Cause.** The page's and the workers' ports accepted any number of connections.
- **Fix.** Each takes at most half of the share that a node gives its clients, and closes further connections at once. The loopback
  port has no limit.
- **Test.** `TestIdleConnectionsToTheLANPortLeaveFilesForTheStore`.
- **Cost.** With a hard limit of 1,024 open files, each port serves 256 connections. Idle connections can still fill a port, each for
  30 s.
