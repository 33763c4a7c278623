# A search for “Look 2” found every “Look”

browser/designer 3, found by an independent tester (a model).

- **Symptom.** The exact match was row 25.
- **Cause.** Each word was a substring of any field, and every model and generated ID has digits.
- **Fix.** A word of digits must be a whole number of the title, or of a designer or style that also has the preceding word. The prefix of generated
  IDs matches nothing.
- **Cost.** “Look 9” no longer finds “Look 99”, which the test of 10,000 mixes had asserted.
- **Test.** `TestSearchMatchesWholeNumbersBesideTheirWords`.
