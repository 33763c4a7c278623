# Weights replaced the designer's starting style

agent/04, found by an independent tester (a model).

**Symptom.** `--with s1/flats=0.3,s2=0.2` dropped the account's style, and sent training updates of a colleague's private one.

**Cause.** Any list of plain numbers, or of percentages near 100%, counted as complete, and its first own entry became the
starting style.

**Fix.** Only `--style` replaces the account's style, as docs/designer.md says. The first listed own style is used only if neither
the account nor the studio has a default.

**Test.** `TestMixStartsFromTheAccountsStyleWhateverTheWeights`.

**Cost.** A list that gives 100% to other styles now needs `--style`.
