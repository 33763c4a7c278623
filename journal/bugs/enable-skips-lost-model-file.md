# `studio model enable` succeeded without writing a lost model file

review10-join/10, found by an independent tester (a model).

- **How it showed.** A model's file was lost under a running agent. The repeated command exited with 0, and the model was disabled after a restart.
- **Cause.** `EnableModel` returned early for a model in memory.
- **Fix.** Without the file, it downloads and writes the model again.
- **Cost.** That case needs the coordinator.
- **Test.** `TestEnableModelWritesALostModelFileAgain`.
