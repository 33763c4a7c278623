package gan

import "github.com/sketchmix/sketchmix/internal/model/gan/finder"

func hasAdaptedFinder(candidate preparer) bool {
	garmentFinder, isFinder := candidate.(*finder.Finder)
	return isFinder && !garmentFinder.IsPublic()
}

// DescribeStoredProblem returns the quality problem of all styles of a stored generator that its verdict could not report when
// it was trained. The result is empty for a good generator, and for one that is not of a built-in model.
func DescribeStoredProblem(encoded []byte) string {
	generator, err := LoadGenerator(encoded)
	if err != nil || generator.styles == nil || !hasAdaptedFinder(generator.styles.preparer) {
		return ""
	}
	return "an earlier release trained the garment finder on sketches, which can distort every garment; request the mix again"
}
