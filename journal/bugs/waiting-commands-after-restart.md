# `mix try` and `--wait` mishandled a restart of the agent

clients/05 and 08, found by an independent tester (a model).

- **How it showed.** `mix try` waited across the restart and then drew nothing. `--wait` retried forever after the certificate had changed.
- **Cause.** The drawing used the command's first connection. Every error that the client had created counted as an outage.
- **Fix.** The drawing locates the agent again. A failed authentication is no outage.
- **Tests.** `TestTrialDrawsAfterARestartOfTheAgent`, `TestChangedCertificateIsNoOutage`.
