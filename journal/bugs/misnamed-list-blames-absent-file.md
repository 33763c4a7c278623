# A hold named the file `styles/.txt` (guards/06)

- **Found by** an independent tester (a model).
- **Symptom.** Additions waited for `styles/read me.txt`, and the advice named another file.
- **Cause.** An invalid definition is listed under its path, and was looked up under its name.
- **Fix.** Both use the path.
- **Cost.** None.
- **Test.** `TestUnmatchedLineOfAnInvalidDefinitionNamesItsFile`.
