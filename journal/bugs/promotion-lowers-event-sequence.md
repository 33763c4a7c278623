# A promotion lowered the event numbers

standby/03, found by an independent tester (a model).

- **How it showed.** After the promotion of the previous agent, the hook got 3 after 1048580, and neither an event nor the ledger marked the takeover.
- **Cause.** Only following wrote the takeover's marker, and a fixed gap cannot pass numbers that the home has never seen.
- **Fix.** `standby promote` writes the marker. Each takeover also raises the numbers to the time in microseconds. Milliseconds would not do: one gap
  would equal 17 minutes.
- **Cost.** The numbers have 16 digits, which a double still holds. After a promotion, their order depends on the two machines' clocks.
- **Tests.** `TestPromotedPreviousAgentContinuesAfterItsSuccessorsEvents`.
