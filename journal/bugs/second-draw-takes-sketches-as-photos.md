# A second `draw` into the photos' directory drew the earlier sketches

files6/06, found by an independent tester (a model). 178d49d has it too.

- **Symptom.** After a second `draw MIX shoot --output shoot`, `coat.png` had the old blend, beside a new `coat.jpg.png` and `coat.png.png`.
- **Cause.** Earlier sketches were omitted only by the path of an output directory strictly inside the input.
- **Fix.** Files with a sketch's metadata are named and ignored, also in a shell's expansion of `shoot/*`. If there is no other input, they are drawn as before.
- **Cost.** One read of 256 bytes per input file.
- **Test.** `TestEarlierSketchesAreNotListedAsPhotos`.
