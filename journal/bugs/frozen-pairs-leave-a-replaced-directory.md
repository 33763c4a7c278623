# Frozen pairs of a private style were shared if its directory was replaced between two scans

review-sixth/01

- **Found by** an independent tester (a model).
- **Symptom.** A private style enclosed an unmatched line of a shared style. Its directory was renamed and replaced between two scans, and its frozen pairs reached a partner.
- **Cause.** `isLineRestored` exempted the style of the formerly unmatched line from `isUnsafeMove`, without checking that this line selected the pair.
- **Fix.** The exemption is removed. The membership stores neither the line nor the path, so it cannot show why a frozen pair is in that style.
- **Failed attempt.** d4361ad only narrowed the exemption.
- **Test.** `TestUnassignedPairsOfAReplacedDirectoryAreHeld`.
- **Cost.** A pair that was first seen in the enclosing style while a line was unmatched, such as an edited and renamed one, can need `studio style release` after the line is corrected. Known pairs still return without one.
