# A re-added account read its predecessor's events

consent/06, found by an independent tester (a model).

**Symptom.** After `account remove maria` and `account add maria`, the new token listed the events of the old account's mixes.

**Cause.** The filter compared only the designer's name.

**Fix.** It uses the same test of ownership as the commands that change a mix.

**Test.** `TestAddedAccountDoesNotReadItsPredecessorsEvents`.

**Cost.** None.
