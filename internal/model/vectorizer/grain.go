package vectorizer

// hasFaintGrain reports whether most of the length of lines is in many short, faint strokes on a tone. A hatch has long ones, and
// topstitching stays strokes.
func hasFaintGrain(lines []*stroke) bool {
	const maxLineLength, minStrokeCount, minLengthShare = 20, 20, 0.5
	var strokeCount int
	var grainLength, totalLength float64
	isStitch := findStitches(lines)
	for _, current := range lines {
		totalLength += current.length
		if current.background > minToneInk && current.contrast < minContrastOnGrain && current.lineLength < maxLineLength && !isStitch[current] {
			strokeCount, grainLength = strokeCount+1, grainLength+current.length
		}
	}
	return strokeCount >= minStrokeCount && grainLength > minLengthShare*totalLength
}
