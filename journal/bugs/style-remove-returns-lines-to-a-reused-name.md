# `style remove` returned lines to an unrelated style with the name of their origin

review7-files/01, found by an independent tester (a model).

- **Symptom.** `trial` took the only line of the private `client`. The owner added and shared `Client`. Removing `trial` replaced its 65 pairs with the 80 private ones.
- **Cause.** `TakenLines` identified an origin by its name alone, and compared it with case, unlike the lookup of its file.
- **Fix.** When a definition appears, by a command or as a file, `invalidateOrigins` gives the recorded origins of that name an invalid one. `selectReturnStyle` then [keeps their lines private](style-remove-drops-the-lines-of-an-invalid-definition.md).
- **Not chosen.** Refusing the name in `style add`: the owner can also write the file.
- **Cost.** A definition that the owner recreates counts as another one, and so does every definition after a loss of the agent's copy of them. The lines then go to `unlisted-N`.
- **Test.** `TestRemovedStyleReturnsNoLineToANamesakeOfItsOrigin`.
