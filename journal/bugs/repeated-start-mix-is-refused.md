# A request was refused although it had created its mix

Found by a tester (a model) that read `StartMix`, and then held the requester's downlink with a proxy.

- **Symptom.** The answer to `mix create` was lost, and a partner set `--max-share` before the client repeated the call. The command exited with 1 and said that its ID belonged to another
  request. The mix ran without its name.
- **Cause.** `StartMix` checked the catalogue before the ID, so its repetition said that it had created no mix. The agent deleted the pending name, and planned other weights under the same ID.
- **Fix.** The read of the catalogue also looks up the ID. If that has a mix, the call returns it, or the catalogue if the request differs, because the mix may have been planned with that.
- **Test.** `TestStartMixChecksTheCatalogueAndDeliversTheDeposits`.
