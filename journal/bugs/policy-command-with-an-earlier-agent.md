# `studio policy` answered wrongly while an agent of 2f407166 ran

**Found by** a tester (a model), on real processes.

**How it showed.** `--hold-additions` exited with 1 on a healthy cluster, 5 times of 5. "Offline use is on." omitted a style that has it off.

**Cause.** The command read the status once, before that agent's commit. It took the absence of a new field for no exceptions.

**Fix.** The exceptions come from the styles in the status, which every release has, and the unreleased field is gone. The existing branch for an agent
that does not wait for the coordinator now polls for the same 5 s.

**Test.** `TestPolicyWaitsForTheConfirmationAndNamesTheExceptions`
