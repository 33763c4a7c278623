# Small leads of the commands, the pages and the import

Testers (models) had read or seen each once. Each test failed before its fix, except where the row says otherwise.

| How it showed | Cause and fix | Test |
|---|---|---|
| After a refresh and `mix rename`, the old name drew the older mix. | Only the newest mix was renamed. A name now renames all of its mixes that the caller may change. An ID or a number, as on the page, still renames one. | `TestRenamingByNameIncludesTheRefreshedMixes` |
| The status named a deleted backup. | The file is checked every minute. Writing a new one at once was rejected, because a program that moves backups away would cause one per minute. | `TestStatusReportsThatTheLatestBackupIsDeleted` |
| A sketch with a dark frame of one pixel was skipped. | The border passed for dark paper. A frame of up to 1/32 of the side is now outside the sheet. | `TestThinDarkFrameIsNotInk` |
| A YCbCr TIFF differed from libtiff's pixels by 12 of 255. | Separate planes were right, but `ReferenceBlackWhite` and the coefficients were ignored. Now it differs by 2. An image that is already in the cache keeps its pixels until its file changes. | `TestTIFFFollowsItsYCbCrRangeAndCoefficients` |
| Monochrome AVIF files differed from the reference. | No bug was found. Of six depths and ranges, only 8 bits in video range differed, by 10, and there `avifdec` does not expand the range. The agent is within 1 of the same picture in full range. | None |
| U+202E in a user's text reversed the rest of a line. | The commands replace, and the pages omit, embeddings, overrides and isolates. Stored text and JSON keep them. | `TestPrintedTextCannotReorderItsLine`; a case of `TestInvisibleNameGivesTheDefaultTitle`, which ran only with the fix |
| A path that is not UTF-8 gave "marshal message". | `studio uses` converts it as the agent does. The others name the cause: two such paths can have one form, so a release must not convert silently. | `TestPathThatIsNotUTF8IsUsedOrRefusedWithItsCause` |
| `read_pairs()` had a converted copy twice. | The order of the pages now has equal pixels once. The status still counts both files. | `TestReaderReceivesAConvertedCopyOnce` |
| A call took 1.5 times `--agent-timeout`. | The watchdog first slept for half of it, and now does for at most 1 s. A long command therefore reads the status every second. | `TestCommandEndsSoonAfterTheAgentTimeout` |
| The Go example needed `internal/pki`. | It uses the standard library, and says what that does not check. | `TestClientConnectsWithTheStandardLibrarysTLS` runs the new example |
| A mix that held pairs block named only their number. | The style's problem names the hold and its command. | `TestOwnerControlsWhichPairsEnterASharedStyle` |
| `cluster status` said that online partners block a revoked requester's mix. | They cannot wrap a key for it. The status and the dashboard name only the requester. The metric of awaited members still counts them. | `TestPartnerThatCannotSendItsKeyToARevokedRequesterBlocksNothing` |
| A wait for a one-time training "may be up to the studio's owner". | It resumes by itself, and says so. | `TestWaitingMixResumesByItselfOnlyIfNoOwnerIsNeeded` |
| `standby list` needs a home. | Unchanged: it must work while no agent runs, so it uses the home's key. `studio status --agent` shows the standby from elsewhere. | None |
