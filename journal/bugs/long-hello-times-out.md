# An agent with many live mixes never reconnected

- **Found by** an independent tester (a model).
- **Symptom.** With 10,000 live mixes on 80 kbit/s, each session ended with "no Hello arrived within 8s".
- **Cause.** The timeout ignored the Hello's progress.
- **Fix.** The node waits while the connection delivers 2,048 bytes/s, for up to 2 MiB.
- **Tests.** `TestLargestHelloArrivesOverTheSlowestUplink`.
