# A copy of private pairs entered the shared style that they had emptied

review-fourth/01

- **Found by** an independent tester (a model).
- **Symptom.** After `style add` had taken all pairs of a shared style, a copy of them in that style reached a partner.
- **Cause.** fc5899c let an emptied style regain its pairs without comparing its sharing with that of their present style.
- **Fix.** A copy is held if a less widely shared style has the pair, and is a definition or was entered after the pair had left (`moved_pairs`).
- **Test.** `TestCopyOfPrivatePairsDoesNotEnterTheStyleThatTheyEmptied`.
- **Cost.** After an outage of a whole style, those of its pairs that are also in a less widely shared definition need a release. So does a renamed
style that is copied back instead of moved back.
