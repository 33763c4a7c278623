# Journal

Each entry records a design decision, its measurements and what failed. Entries describe the code of their time; `docs/` describes the
present one. [bugs/](bugs) has one file per bug.

## Method and sketches

- [The federated GAN](gan-method.md)
- [Generator and blend](generator-design.md)
- [Trunk, heads and the adversarial rounds](trunk-design.md)
- [Training method](training-method.md)
- [The one-time stage for real photos](teacher.md)
- [The speed of a color style's one-time training](one-time-training-speed.md)
- [Training from deposits](deposit-method.md)
- [The requester of a mix of deposits, and its reuse](reuse.md)
- [Layout planes](layout-planes.md)
- [Gray fill and wide stripes](patterns.md)
- [Hatches and sparse marks of the teachers](random-marks.md)
- [A teacher's seams, thin marks and local hatches](seams-as-lines.md)
- [Several hands in one style](style-groups.md)
- [A general quality verdict](verdict.md)
- [Blends with a large own share](blend-score.md)
- [Blends with fills](blends-with-fills.md)
- [When a one-time training may be shortened](shortened-trainings.md)
- [Less training for the same quality](fewer-steps.md)
- [Quality after the speed work](quality-after-the-speed-work.md)
- [The GAN at peak load](gan-peak.md)
- [What leaves a studio](leakage.md)
- [Finding the outline](outline-detector.md)
- [The designer corrects the outline](outline-corrections.md)
- [Sketches as strokes](vectorizer.md)
- [Proportions of a studio's own styles](proportions.md)

## Kernels

- [Training kernels](training-kernels.md)
- [Kernels with channels in the vector lanes](channel-kernels.md)
- [Fewer products per training step](winograd-kernels.md)
- [bfloat16 only where it is faster](bfloat16-by-vendor.md)
- [The roofline of a requester's work](requester-roofline.md)
- [The roofline of a deposit's training](deposit-roofline.md)

## Coordinator

- [Round state machine](round-state-machine.md)
- [Deposits at the coordinator](deposits-at-the-coordinator.md)
- [Replication: core, log, store and failover](replication.md)
- [How deltas are replicated](delta-replication.md)
- [Where an open round's deltas are stored](delta-storage.md)
- [Feature level and state hash](feature-level.md)
- [What storage may assume](storage-faults.md)
- [Nodes that run, but slowly](degraded-nodes.md)
- [Node recovery: empty, old and corrupt disks](node-recovery.md)
- [Seals, pins and witnesses](seals-and-witnesses.md)
- [Revocation, backups and restores](revocation-and-restore.md)
- [Identity and administration](identity.md)
- [Coordinator throughput](coordinator-throughput.md)
- [Reconnection storms and call floods](overload.md)
- [The coordinator's limits on real processes](limits-on-real-processes.md)
- [What one studio's requests cost](costly-requests.md)
- [Calls that grew with the consortium and its history](size-and-age.md)

## Protocol

- [Wire protocol between studios and nodes](wire-protocol.md)
- [Delta format](delta-format.md)
- [Client connections: lag, heartbeats and cost per message](connections.md)
- [Bytes and links at peak](link-bytes.md)
- [Version order across an agent's restarts](version-order.md)
- [Stalled logs, nodes and hooks](stalled-dependencies.md)

## Studio

- [The studio agent: reconciliation, storage and the first scheduling policy](studio-agent.md)
- [Deposits at the partner](deposits-at-the-partner.md)
- [The keys of deposits in a large consortium](deposit-keys.md)
- [Deposits while studios change their pairs and lists](deposits-under-change.md)
- [Where a studio keeps its records](studio-records.md)
- [Confining damage in the agent's store](agent-store.md)
- [Replication between a studio's two homes](replication-between-homes.md)
- [Merging two homes](merging-homes.md)
- [Which scheduled backups a home may delete](backup-series.md)
- [The decision log](decision-log.md)
- [One path for restrictions](restrictions.md)
- [The standby's lease](standby-lease.md)
- [The lease after a rollback](lease-after-rollback.md)
- [The keys that a removed home has](key-rotation.md)
- [The standby on other systems](standby-on-other-systems.md)
- [Terms of a style, and credit for it](terms.md)
- [Commit points](commit-points.md)
- [Explicit style membership](style-membership.md)
- [Revisions and one-time training](style-revisions.md)
- [The owner declares the sides, and the swap detector judges single pairs](declared-sides.md)
- [Reading studios' image files](image-import.md)
- [Importing only what training reads](lazy-import.md)
- [What cannot be checked is not shared](checked-pairs.md)
- [Image files: digests, rare JPEG files, scanner lids and output names](reading-and-writing-files.md)
- [A move and a rename between two scans break no promise](move-and-rename-between-scans.md)
- [Scheduling across mixes](scheduling.md)
- [Remote executors](remote-executors.md)
- [Imports and one-time training on workers and several cores](onboarding-on-workers.md)
- [From a join or a deleted pair to the first mix](onboarding-timeline.md)
- [External trainers and large deltas](external-trainers.md)
- [The local API](local-api.md)
- [The designer's page](designer-page.md)
- [Trials, agents' reports and remote trainers](trials-agent-reports-remote-trainers.md)

## Measurements

- [Baseline](baseline.md)
- [Runs that the performance page no longer lists](earlier-measurements.md)
- [The test bed and its scorers](test-bed.md)
- [Simulation](simulation.md)
- [Further measurements of quality, leakage and size](further-quality-measurements.md)
- [Where the peak's time goes with deposits](peak-with-deposits.md)
- [The round trips of a request](round-trips.md)
- [The requester's link during a burst of mixes](requester-link.md)
- [Where the time goes at full size, and the limits](where-the-time-goes.md)
- [The hard cases on separate machines](hard-cases-on-separate-machines.md)
- [A demo that draws real photos](demo-on-real-photos.md)
- [The slowest features outside training](feature-times.md)
- [What the fixes since 178d49d cost](cost-of-the-fixes.md)
- [What the fixes of consent and limits cost the peak](cost-of-the-consent-fixes.md)

## Checks and reviews

- [Leads about the cluster and its operator that needed no change](leads-of-cluster-and-operator.md)
- [Review against the libraries, and of the state machine and the agent](library-review.md)
- [Packages, and what an audit of leftovers found](package-layout.md)
- [Checking the promises with real processes](promise-check.md)
- [The promises under load at a524e2e and 6021c4e](promise-check-6021c4e.md)
- [The promises under load at 665012b](promise-check-665012b.md)
- [The promises under load at c460ce1](promise-check-c460ce1.md)
- [Independent check of deposits and reuse](promise-check-deposits.md)
- [Independent check of takeovers](promise-check-takeovers.md)
- [Independent check of the promises at feature level 4](promise-check-level-4.md)
- [Independent check of all promises](promise-check-final.md)
- [Independent check before the release](promise-check-release.md)
- [Independent check of grants, list changes and damaged disks](promise-check-grants.md)
- [Independent check at the end of the bug round](promise-check-round-end.md)
- [Tests that depended on the host](host-dependent-tests.md)
- [Review of the tests that changed after 09d6f8be](review-of-changed-tests.md)
- [Bugs that left the list without a successor test](delisted-bugs.md)
- [What became of the bugs and leads on record at 2f407166](recorded-bugs.md)
