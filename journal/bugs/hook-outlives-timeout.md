# A hook's pipeline outlived its timeout

studio/08, found by an independent tester (a model).

**Symptom.** A mailer that needed 65 s ran on beside the next attempt, and delivered the event twice.

**Cause.** The timeout killed only the shell.

**Fix.** The hook has its own process group, which is killed. On Windows, `taskkill /T` ends the tree; that path is compiled but
was not run.

**Test.** `TestEndOfAHookKillsItsPipeline`.

**Cost.** None.
