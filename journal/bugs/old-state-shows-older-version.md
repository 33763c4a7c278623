# An older copy of `state/` showed an older version

K11, recorded by the project's developers (models).

- **How it showed.** `state/` was replaced by an older copy. Until the agent connected, `mix status` gave a version below one that it had given.
- **Cause.** The only record of the versions shown was in `state/`.
- **Fix.** Before a view, the new versions are appended to `shown-versions-1` in the home. At its start, the agent raises each live record
  to its logged version. The rest of that status, such as the state, stays that of the copy, and is said to be possibly out of date.
- **Rejected.** One counter only detects the copy. One file per mix costs a list of 100 live mixes 200 fsyncs.
- **Tests.** `TestNoOlderVersionIsShownWithAnOldCopyOfTheStateDirectory` and `TestVersionLogDropsDamagedAndTruncatedEntries`.
- **Cost.** One more fsync for a view that follows a new version, and one pass over the records at each start. The log has 24 bytes per
  mix after a start, and grows by 24 per mix and view with a new version. None of this was timed.

## A copy of the whole home has no fix

Take a disk image while a mix is at version 1. In one history the machine stays off, and then starts without a network. In another it
shows version 9, is replaced by the image, and starts at the same time without a network. The agent has the same inputs in both, so it
gives the same answer. Any version other than 1 is wrong in the first history, and 1 is older than 9 in the second.

That leaves refusing to show any live mix after every start without a connection. An owner could then neither list what has left the
studio nor find the mix to veto, and both are promised offline. The agent trains on no such version.
`TestKnownBugOldCopyOfAHomeShowsAnOlderVersionUntilItConnects` remains an expected failure, and docs/limits.md lists the limit.
