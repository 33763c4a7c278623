# Pairs that had become private returned to their shared style at a rename

review-consent/02, review-consent/08

- **Found by** an independent tester (a model).
- **Symptom.** Pairs entered a private style inside a shared one. After the private directory was renamed, the shared style trained on them,
  and a partner received the result.
- **Cause.** A pair that was held in the private style (02), or refused by it because of an unmatched line (08), still belonged to the
  shared style, and a pair's own style always took it back.
- **Fix.** The membership records the styles that have held a pair. It does not return to a style that is shared more widely than one of
  them, or out of one whose line no longer matches. The exception is the style into which it fell because its own line matched nothing, so
  correcting that line still needs no release. A style around an unmatched line refuses only unknown pairs, and those are recorded too.
  The locations of held copies are kept while they are absent, because a copy that returned edited had counted as a new pair.
- **Rejected.** Deciding when the pair is held, from the sharing of that time: the enclosing style may be shared later. Giving the pair to
  the private style: sharing that style would then expose pairs that had merely fallen into it.
- **Tests.** `TestPairsThatWereMovedToAPrivateStyleDoNotReturnAtItsRename`, `TestPairsOfAPrivateStyleAroundAnUnmatchedLineStayPrivate`,
  `TestHeldCopyThatReturnsEditedStaysHeld` and the seeded `TestPairsThatBecamePrivateNeverReturnToASharedStyle`. The earlier seeded test
  could not find these, because it followed only the pairs that were private from the start.
- **Cost.** Moving pairs back from a private style into their shared definition needs a release.
