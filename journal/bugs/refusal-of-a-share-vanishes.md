# The refusal of a share vanished on a loaded host

`TestPagesSetAndFollowTerms` failed once under load, found by an independent tester (a model).

- **Symptom.** The test never saw the toast “from 0 to 30”, although the mix was ready.
- **Cause.** The first guess was that the panel was rendered again while the test typed. That does lose the text and the focus, but needs a change
  from another browser or a withdrawal, and the test has neither at that point. The likelier cause: a mix has its generator before the coordinator
  records its end. Since b48db3c2 the test went on from the generator, so the toast “is ready” could replace the refusal. A toast also ends after 7 s.
  The failed run's output does not tell these two apart.
- **Fix.** The refusal stays below its field, and a new rendering keeps the focus and the text. The test requires “Ready” again, with the full
  training: its worst difference of strokes in 10 mixes was 0.06, against a limit of 0.45. The shortened training reached 0.41 in 15 mixes of the same
  requester's style, and 0.49 with another.
- **Cost.** The test trains for some seconds more.
- **Test.** `TestRefusalOfAShareOutlastsTheEndOfTheMix` and `TestShareThatIsBeingTypedSurvivesAChangeOfTheBlend` force each order, and fail without
  the fix.
