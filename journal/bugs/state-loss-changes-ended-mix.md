# The loss of the state directory changed an ended mix

operator6/05 and operator6/04, found by an independent tester (a model).

- **How it showed.** A cluster was restored to a time at which a mix, complete since, was live. After the loss of `state/`, the partner showed it as
  `failed` with nothing sent, and `studio uses` named no holder. A removed studio that had shown its drop from a mix which had ended before the
  removal showed itself as active again.
- **Cause.** `ended-mixes-1` kept a success only for a requester with its generator, and held no disclosure and no drops.
- **Fix.** A second entry holds both. `applyEndLog` completes each record that becomes final, unless the coordinator reports a success. A logged
  `complete`, `partial` or `cancelled` stays. A requester trains no generator on the weights of a backup from before the last round.
- **Second fix.** A mix that was requested after the cluster's backup has no record on either side, but the roster has its holder. The last page of
  `ListMixes` reports the holders, and `studio uses` and the page name those that no record explains.
- **Rejected by reasoning.** A row for such a holder under every style: it would show private styles as disclosed.
- **Cost.** Up to three more appends of 24 bytes for each mix, without an fsync. On a restored cluster, `studio uses` reads the records twice.
- **Limit.** A rebuilt record has the restored coordinator's version, round counts and time of the end, and no reason for a lost drop.
- **Tests.** `TestEndAndDisclosureOutliveLostStateAndAClusterRestore`, `TestDropOfARemovedStudioOutlivesTheStateDirectory`,
  `TestUsesNameAHolderOfAMixThatClusterAndStudioHaveLost`.
