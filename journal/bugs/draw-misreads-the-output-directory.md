# `draw` failed on, or misplaced, files in an output directory below the input

review7-files/03, found by an independent tester (a model). It is a regression of 6ca1d6f.

- **Symptom.** `draw MIX shoot --output shoot/out` exited with 1 for a broken link in `shoot/out`. The further argument `shoot/out/hat.jpg` gave `shoot/out/out/hat.png`.
- **Cause.** The listing of `shoot` claimed every file there that was not a readable sketch.
- **Fix.** It names and ignores the unreadable files there, and any other argument takes precedence for the rest.
- **Cost.** An unreadable photo there gives exit status 0, unless it is an argument.
- **Test.** `TestOutputBelowTheInputFailsNothingAndOverridesNoArgument`.
