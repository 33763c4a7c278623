# Try drew another photo than the chosen one

browser/designer 1, 2, 11 and 12, found by an independent tester (a model).

- **Symptom.** A photo that was added again, or refused, left the previous photo's sketch in the picker, and a sample was not marked. Each visit added
  another trial, and one mix of a small model blurred all samples.
- **Cause.** The picker took the last stored file for the chosen one, and showed no upload. The samples came from the newest mix, on the photos of the
  first model.
- **Fix.** The page keeps a selected photo: the one that was added or selected last, also while it uploads or after its refusal. A trial shows only
  that photo's sketch, and names it. It belongs to a starting style and a model, and uses the designer's earlier trial unless that is outdated
  or under other terms. Samples use the largest good model, with its own photos.
- **Cost.** Two more calls before a trial.
- **Test.** picker_test.go in internal/studio/web.
