# A new roster replaced one that held a lost removal

**ID:** review4-cluster/02. **Found by** an independent tester (a model). The script was lost, and the case was rebuilt from its title.

**How it showed.** Two of three nodes of 178d49d removed a studio, and that release's `cluster recover` lost the removal. After the upgrade and
two more joins, the home's roster was overwritten. A restore then kept the studio enrolled.

**Cause.** That recovery rolls the counters back and keeps the cluster's identity. Once they had passed the lost roster's, the home and the
restore took the new roster for its successor.

**Fix.** `includesRoster` also compares the studios. Within one history no revision decreases, no key or consent changes without a new
revision, and no removal disappears. A roster that violates this is of another history, so the home keeps both and a restore applies the
restrictions of both. The home also keeps a version 1 roster whose removal a readmission has followed, and a restore of an earlier backup
deletes that studio's heads.

**Failed attempt.** The first version took any studio with one recorded join for one that had not joined again. A restore can add a revoked
studio without a join, so its first one looked like a fork.

**Rejected by reasoning.** Comparing the time of the join with that of the roster: a clock that was set back would remove a readmitted studio.

**Tests.** internal/admin/roster_fork_test.go.

**Cost.** One more roster file per such history.

**Limits.** A lost revocation is not recognized if the studio has changed its consent since, and has joined more than once or
belongs to a restored cluster (K9, the expected failure `TestKnownBugRestoreMissesALostRevocationAfterAConsent`). The running
cluster does not repeat the lost removal. Only a restore does.
