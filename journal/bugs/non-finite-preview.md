# A preview with non-finite values was drawn

The lead that previews are not checked for non-finite values. Found by an independent tester (a model).

- **Symptom.** A diverged trainer's preview reached `draw --preview` and the page.
- **Cause.** Only the final generator was checked.
- **Fix.** Such a preview is ignored, and its fraction still counts.
- **Test.** `TestNonFinitePreviewIsIgnored`.
- **Cost.** One pass over each preview.
