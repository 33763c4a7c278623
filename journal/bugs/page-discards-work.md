# The page discarded a designer's work without a question

browser/designer 6, 7 and 10, and two items of browser/owner 12, found by an independent tester (a model).

- **Symptom.** The next toast removed a photo's Undo, Escape or Back discarded an outline's strokes, and one click deleted a saved blend. A refused
  Back dropped the previous view from the history.
- **Cause.** Undo was part of the only toast, and only a view could report an unsaved change. The question replaced the history's entry.
- **Fix.** Each removal has its own Undo for 30 s, also that of a blend. Views and dialogs report unsaved changes to one module, which every way of
  leaving asks.
- **Cost.** None. A photo that returns is last in the list, but does not become the photo of the trials.
- **Test.** undo_test.go in internal/studio/web.
