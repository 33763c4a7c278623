# `style add` silently left its pairs in a shared style

files6/03, found by an independent tester (a model). 178d49d has it, and 11da18a brought it back.

- **Symptom.** The shared style `season` was `photos/client/2026`, with one of 80 sketches directly in `sketches`. `style add secret sketches/client` succeeded, and 79 of its pairs stayed shared.
- **Cause.** 11da18a keeps a line that has further pairs, and assumed that the common pairs then conflict. They do only at equal depth: a deeper line wins.
- **Fix.** The command computes all changes first. If a pair of its paths would stay in a shared style, it changes nothing and names the line to add to the paths. That check precedes the change of the consent.
- **Not chosen.** Listing the common pairs as single photos: later pairs of that directory would enter the shared style. Taking the line: its further pairs would fall into the default style (review5-sides/01).
- **Cost.** The owner repeats such a command with one more path.
- **Test.** `TestNewDefinitionIsRefusedIfASharedLineWouldKeepItsPairs`.
