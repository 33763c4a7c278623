# A style whose import failed stalled the styles that had started from its training

review5-home/02 and review5-files/05, found by an independent tester (a model). 669826f made it reachable through a join in an intact home.

- **How it showed.** After a join, the default style had 5 added pairs and waited, as documented. An unchanged named style showed "one-time training is at 0%" without a problem, and its mixes waited. An unreadable directory of the default style had the same effect.
- **Cause.** A source counted as unknown until its style had been imported, and an import can fail until the owner acts.
- **Fix.** A source in another style is invalid while that style is unverified and its import has failed. The dependent style is trained again without it, as after a deletion in the parent.
- **Rejected.** Keeping the inherited training: the parent's pairs may have been deleted. Reporting the parent's problem for the dependent style leaves its mixes waiting.
- **Cost.** One one-time training per dependent style and model, also if the parent's failure is brief.
- **Test.** `TestFailingImportOfAParentDelaysNoOtherStyle`.
