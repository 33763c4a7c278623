# `style remove` dropped the lines of a definition with an invalid name

review7-files/02, found by an independent tester (a model). It is a regression of 9e1c2c2.

- **Symptom.** `style add` took the line of `styles/client nda.txt`. After `style remove`, its 80 pairs were in the shared default style, or in a shared style with which they had conflicted.
- **Cause.** `returnTakenLines` skipped an origin with an invalid name.
- **Invariant.** No command moves a pair into a more widely shared style without the owner's explicit choice for that style. So a taken line is never dropped, and enters no existing definition but the one that had it.
- **Fix.** `selectReturnStyle` chooses the recipient of every returned line: its origin, or else a new private definition `unlisted-N`.
- **Not chosen.** A hold, which does not cover files that are added to the directory later. Refusing `style add`, which does not cover a reused name.
- **Cost.** The lines return under another file name.
- **Test.** `TestRemovedStyleKeepsTheLinesOfAnInvalidDefinitionPrivate`.
