# Busy trainers of one model starved another model

connectors/13. Found by an independent tester (a model).

- **Symptom.** With four busy trainers of one model, the idle trainer of another got no task in 100 s.
- **Cause.** Large deltas were counted over all pools, against a limit that grows with the slots of the job's own pool.
- **Fix.** Each pool counts its own. Leaving out only the other pools' computing jobs was rejected: their queued uploads starve
  the smaller pool in the same way.
- **Test.** `TestLargeDeltasOfOnePoolDoNotStarveAnother`.
- **Cost.** With several models, more deltas can wait for a full uplink.
