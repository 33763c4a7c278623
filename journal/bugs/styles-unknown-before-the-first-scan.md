# A restarted agent knew no style until a scan had succeeded

clients5/06, 07 and 10, found by an independent tester (a model). 178d49d has the first two too.

- **How it showed.** During the first scan, or while the data directory was not mounted:
  - `studio style add` of an existing name made that style private and failed its mixes, also if the command then failed.
  - `mix create --style` was refused with "no style named" after 2 s or at a shutdown.
  - `studio uses` omitted a style's holder.
- **Cause.** `ListStyles` held only what this process had scanned, and its callers took absence for an answer. `style add` also withdrew the name's consent before it had checked its paths.
- **Fix.** Until a scan succeeds, `ListStyles` has the styles of the earlier process, from the histories and the membership. A name is unknown only after a new scan has succeeded without it, and a wait that ends earlier is `unavailable`. `studio uses` waits for the first scan. `style add` compares the name with its own scan, and withdraws a consent only after that and the check of its paths.
- **Rejected.** Listing every style that has a history: that of a removed style keeps its last pairs.
- **Cost.** A start reads the membership once more, and `style add` lists the files twice. An unknown name waits for one scan, up to a minute, instead of 2 s.
- **Tests.** `TestRefusedDefinitionKeepsTheSharingOfItsName`, `TestRequestDuringTheFirstScanIsNotRefused`, `TestStylesAndSuccessorsSurviveARestartWithoutTheData`.
