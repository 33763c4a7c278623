# A recorded mix hid the holder of a lost one

review6-home/01, found by an independent tester (a model).

- **How it showed.** The cluster and a studio had lost a mix with the style `flats`. Once its requester received the default style,
  `studio uses --style flats` named nobody.
- **Cause.** Any recorded head, of any style, removed a studio from `unrecorded_holders`.
- **Fix.** If `ended-mixes-1` has a head without a record, only the heads of the selection remove one.
- **Rejected by reasoning.** Doing so on every restored cluster: each private style would have the notice for good, although nothing was lost.
- **Cost.** The log names neither requester nor style, so after the loss of any mix with a head, the notice can name holders of other styles only.
  On a restored cluster, `studio uses` reads the records up to three times.
- **Open.** Without that entry, nothing shows the lost mix. A query for all styles names the holder only under the recorded ones.
- **Tests.** `TestRecordedMixDoesNotHideTheHolderOfALostOne`, `TestKnownBugRecordedMixHidesTheHolderOfALostOneWithoutTheEndLog`.
