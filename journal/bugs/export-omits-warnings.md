# `mix export` gave no warning of an unverified blend or a poor result

A lead of an independent tester (a model).

- **Cause.** Only `draw` printed the warnings. The export's response did not say which mix a name had selected.
- **Fix.** `ExportGeneratorResponse.mix` names it, and both commands print the same warnings.
- **Test.** `TestExportWarnsOfAnUnverifiedBlend`.
- **Cost.** One more call per export. The file itself has no mark of an unverified blend.
