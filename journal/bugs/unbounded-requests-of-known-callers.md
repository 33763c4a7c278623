# Four resources had no bound for callers with a key

A tester (a model) read each in the code. The first two tests failed before their fixes. The last two test new functions, and no flood was run.

| Symptom | Fix | Test |
|---|---|---|
| A message of the other home could take 64 times its limit of 1 GiB when it was decoded. | The limit also applies to the estimate of its decoded size. | `TestMessageOfManyEmptyItemsIsRefusedBeforeItIsDecoded` |
| Each removed blend or file left a tombstone, which counted toward no quota. | An account has at most 100,000 keys of each kind. Tombstones stay, because a backup of any age can be merged. | `TestRemovedItemsOfAnAccountAreBounded` |
| Each concurrent call of a worker or a trainer could hold 513 MiB. | After 8 MiB, a body waits for its share of 1,026 MiB. | `TestLargeRequestsWaitForTheBodyBudget` |
| `PresentPin`, `Enroll` and `RenewCertificate` had no rate, also for a revoked key. | A node refuses a key's calls above 100 per second. | `TestCallRateIsLimitedPerKey` |

- **Cost.** One more pass over each message of the mirror. A third large result waits for the first two, and can lose its task meanwhile.
- **What remains.** The first 8 MiB of concurrent bodies have no common bound. A caller that makes new keys is limited only by the handshakes.
