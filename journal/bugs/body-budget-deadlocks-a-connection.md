# Three large results deadlocked a worker's connection

Found by an independent tester (a model), in [an unreleased change](unbounded-requests-of-known-callers.md).

- **How it showed.** Three calls through one `--trainer-directory` reported a generator of 270 MiB each. None had returned after 60 s, and `RenewLease` hung too. Two such calls took 8 s.
- **Cause.** The third body waited for the budget. Its unread bytes filled the HTTP/2 connection's window, which was as large as one stream's, so the budget's holders received nothing more.
- **Fix.** The worker port's connections have a window for 1,025 streams.
- **Cost.** Each waiting request holds 1 MiB beside its first 8 MiB.
- **Test.** `TestUnreadBodyBlocksNoOtherRequestOfItsConnection`.
