# A waiver that a survivor had only accepted outranked the later recovery

review10-core/01, found by an independent tester (a model).

**How it showed.** A second home, whose clock was ahead, started a waiver. One survivor accepted it and crashed. The first home then recovered
that node without the others. When those returned, their epoch was the higher one, and the survivors discarded acknowledged writes.

**Cause.** The marker `accepted-waiver` has no term, and `AcceptedTerm` ended with the process. Only the clock ordered the two epochs.

**Fix.** A node syncs the empty file `accepted-term-TERM` before it confirms any plan, and reports the highest such term. It covers both kinds
of plan, so the order also outlasts the deletion of a resolved Replacement. The term is in the name, so the file has no content to damage.

**Cost.** One more synced empty file per survivor and plan, which is never deleted.

**Test.** `TestNodeConfirmsAPlanOnlyOnceItsAcceptanceIsDurable` plans with an earlier clock after the crash.
