# `verify` exited with 0 after a restore or a recovery had discarded a finished mix

**ID:** load4/03. **Found by** an independent tester (a model).

**How it showed.** A mix completed after the backup, or while the later survivor was down. The audit trail then lacked it, and the histories had no violation.

**Cause.** A session asks only about live mixes, and a mix that was absent from `ListMixes` left no record.

**Fix.** History format 3 records each page of `ListMixes` with its range. A page that omits a mix counts as a report that the mix is unknown.
The response carries the shortest receipt retention so far, read after the page, so that an expired mix is no violation.

**Tests.** `TestMixThatAListOmitsWithinItsRetentionIsLost` and `TestEachPageOfMixesIsObservedWithTheShortestRetentionSoFar`.

**Cost.** One optional field in the response, and one record per page, which is usually two per connection.

**Second fix.** An agent lists only the mixes that it has not listed before, so the history held no evidence if every member had connected again
between a mix's creation and its loss. The response now names the time of the cluster's latest restore or lossy recovery. An agent that records a
history lists all its mixes once per process and such time (`TestHistoryShowsTheLossOfAMixThatEveryMemberHadListed`). In a cluster that was ever
restored, that costs one status per retained mix at each start of a recording agent. Other agents and clusters pay nothing.

**Rejected by reasoning.** Listing all mixes at each connection would cost the whole retention's records at each failover. Listing the last known
mix again would miss an earlier one that the backup holds as unfinished.
