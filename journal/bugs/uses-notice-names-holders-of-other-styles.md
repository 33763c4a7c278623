# The notice of `studio uses` named holders of other styles

uses-notice, found by an independent tester (a model).

- **How it showed.** After the loss of a mix with the default style, `studio uses --style flats` said that a style "is also held by" its requester.
- **Cause.** The roster has holders without styles, and `ended-mixes-1` names neither style nor requester. Once both records of the mix are lost,
  the same files result whichever style it had. Omitting the studio would hide a real holder in the other case.
- **Change.** The list stays. The notice says that the agent cannot tell whether these studios hold the selection or only other styles.
- **Not built.** Logging the style and the requester would shorten the list for future mixes, while the log survives.
- **Test.** `TestRecordedMixDoesNotHideTheHolderOfALostOne` has this list. No test covers that sentence.
