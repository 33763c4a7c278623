# The history omitted a withdrawal from a stopped home

Found by an independent tester (a model).

- **How it showed.** After `studio share none` in a standby that had missed `share all`, the owner's last listed decision was the widening.
- **Cause.** A restriction got a summary only if it narrowed what the home knew.
- **Fix.** A home that is not synchronized lists each statement that allows no more than it knows.
- **Cost.** An offline repetition of the present sharing is listed too. A stopped home's statement that is wider than its own consent is still not listed.
- **Test.** `TestHistoryListsAnOfflineNarrowingOfAMissedWidening`.
