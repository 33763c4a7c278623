# A red full mask selected the other garment (reports/11)

Found by an independent tester (a model).

**Cause.** Every red area counted as backdrop strokes, also a label image or a brightened cut-out of a red garment. A green backdrop counted as the garment.

**Fix.** One function judges all green and red masks. It refuses a solid red area of 1% or more with no green beside it, and a mask whose border is mostly green.
A solid red area can also mean "remove this", so it is not read as the garment.

**Cost.** A mask that only paints a large object red needs a green stroke too.

**Test.** `TestAmbiguousMaskIsRefusedWithItsCause`.
