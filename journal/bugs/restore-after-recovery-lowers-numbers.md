# A restore after a recovery lowered the mix numbers

review-fifth/02, found by an independent tester (a model).

**Symptom.** After a recovery with a warning, the loss of the survivor and a restore, a refresh got a lower number than its
original, so the name kept meaning the old mix.

**Cause.** Such a recovery moves to a new range of numbers, and the home learned of that only at its next command. This was a
regression of f43bb53.

**Fix.** `cluster recover` stores the roster before it returns.

**Test.** `TestHomeKeepsTheMixNumbersOfARecoveryThatWarned`.

**Left.** If the command is interrupted just then, and no node's roster survives, no record holds the range, as in K10.
