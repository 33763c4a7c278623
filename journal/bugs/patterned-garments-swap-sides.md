# Patterned garments swapped or blocked the sides of a pix2pix layout (review-fourth/07, review-fourth/06)

Found by an independent tester (a model). Both are regressions of 0ad5c46; see guessed-sides.md.

**How it showed.** Pinstriped garments with pencil on gray paper were used with swapped sides and no warning, so the real sketches
became training photos (review-fourth/07). Striped garments with light pencil on white were refused (review-fourth/06).

**Cause.** The signs voted, so two wrong ones outvoted a right one. Raw darkness measured the paper and not the garment, and a
garment's stripes counted as a sketch's lines.

**Fix.** There is no vote: one contradicting sign refuses the layout. Raw darkness is no sign. The lines' structure is measured: an
outline encloses the area between its lines, and stripes do not. A side with a strong outline is never the photos, a side with stripes
is never the sketches, and the sketches must have lines or an outline.

**Failed attempt.** Exempting stripes and forbidding dissent still swapped 7 of 143 generated combinations of 13 photo and 11 sketch
types: checks or sparse pinstripes opposite a wash, a marker or unevenly lit paper. With the outline as a sign of sketches, 80 are read
correctly, 63 are refused and none is swapped.

**Tests.** `TestUnnamedSidesAreCorrectOrRefused` has 120 combinations in both directory orders, with the cases of files/04, files/10,
review-pages/01 and both reports. It fails without the fix.

**Later.** Paintings without any outline were still swapped, and too many layouts were refused. open-outlines-refused.md continues.

**Cost.** More layouts are refused until their directories are renamed: checked garments, a wash or marker opposite pale or striped
garments, and hatching that is reduced to a tone. Of 36 samples of real photos with `freehand pairs` sketches at 28, 64 and 256
pixels, which were all accepted before, 6 are refused, all hatched and at 28 or 64 pixels.
