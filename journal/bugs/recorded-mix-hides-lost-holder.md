# A recorded mix hid the holder of a lost one

review6-home/01, found by an independent tester (a model).

- **How it showed.** The cluster and a studio had lost a mix with the style `flats`. Once its requester received the default style,
  `studio uses --style flats` named nobody.
- **Cause.** Any recorded head, of any style, removed a studio from `unrecorded_holders`.
- **Fix.** If `ended-mixes-1` has a head without a record, only the heads of the selection remove one.
- **Rejected by reasoning.** Doing so on every restored cluster: each private style would have the notice for good, although nothing was lost.
- **Cost.** The log names neither requester nor style, so after the loss of any mix with a head, the notice can name holders of other styles only.
  On a restored cluster, `studio uses` reads the records up to three times.
- **Without that entry** nothing shows the lost mix, so the agent must know whether its log is complete. It marks the log after it has copied the
  list of a coordinator that reports no holders of a restore. An unmarked log counts as one with a lost head. In both cases, a query for all
  styles names every reported holder as a possible one. So a home whose log began after a restore has the notice for good.
- **Tests.** `TestRecordedMixDoesNotHideTheHolderOfALostOne`, `TestRecordedMixDoesNotHideTheHolderOfALostOneWithoutTheEndLog`.
