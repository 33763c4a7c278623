# A command's error printed a file's escape sequence (guards/08)

Found by an independent tester (a model).

**Cause.** An error had an exported generator's label without quotes, and the final error of a command was printed as it was.

**Fix.** Every final error has its control characters replaced, apart from its line breaks, and that label is quoted.

**Test.** `TestFinalErrorKeepsItsLinesButNoTerminalCommand`.
