# A restore repeated the removal that a new authority had skipped

**ID:** review5-cluster/03. **Found by** an independent tester (a model). A regression of ebf64ac.

**How it showed.** A studio was removed on 178d49d after a backup, and `cluster restore --new-authority` skipped that removal. The old roster
stayed beside the backups. A later ordinary restore removed the studio again and deleted its heads, without a warning.

**Cause.** A restore ignores the rosters of other authorities, but one of version 1 without a revocation list names none. Since ebf64ac, a
roster counts again if it has a removal that the later cluster lacks, and a skipped removal looks like a lost one.

**Fix.** A restore that replaces the authority sets `has_replaced_authority` in the positions that it has merged, and later restores keep
that. A roster beside the backup that belongs to such a cluster or an earlier one is ignored and named, unless it has the home's authority.
Only the backup and the rosters that name the home's authority supply those positions.

**Rejected by reasoning.** Trusting a merged position that equals the roster's: an older or a later roster of the replaced cluster would still
repeat the removal. Comparing the roster's time with the authority's certificate depends on two clocks.

**Test.** `TestLaterRestoresRepeatNoRemovalThatANewAuthorityHasSkipped`.

**Cost.** One field in the roster of version 2.
