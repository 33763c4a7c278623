package curve

import (
	"math"
	"slices"
)

// FitOptions has lengths in the units of the points, and counts in points.
type FitOptions struct {
	// Tolerance is the largest distance of the smoothed points from the path.
	Tolerance float64
	// SmoothingCount is the argument of Polyline.Smooth, which is applied between the corners.
	SmoothingCount float64
	// CornerCount is the number of points on each side over which corners and tangents are measured.
	CornerCount int
}

// FitPath returns few segments that follow at least two evenly spaced points. Its nodes are smooth, except at corners.
func FitPath(points Polyline, options FitOptions) (path Path) {
	parts := points.splitAtCorners(options.CornerCount)
	for _, part := range parts {
		smoothed := part.Smooth(options.SmoothingCount)
		var tangent Point
		if smoothed.IsClosed() {
			tangent = smoothed.ComputeTangent(0, min(options.CornerCount, 1+len(smoothed)/8))
		}
		path = options.appendSegments(path, smoothed, tangent, tangent)
	}
	return path
}

// appendSegments splits points at the largest error until each part fits (Schneider's method). A tangent of 0 is unconstrained.
func (o FitOptions) appendSegments(path Path, points Polyline, startTangent, endTangent Point) Path {
	splitIndex := len(points) / 2
	if !points.IsClosed() {
		line := newLine(points[0], points[len(points)-1])
		if len(points) < 4 || (startTangent == Point{} && endTangent == Point{} && isStraight(points, o.Tolerance)) {
			return append(path, line)
		}
		var segment Cubic
		if segment, splitIndex = fitSegment(points, startTangent, endTangent, o.Tolerance); splitIndex == 0 {
			return append(path, segment)
		}
		splitIndex = min(max(splitIndex, len(points)/5), len(points)-1-len(points)/5)
	}
	tangent := points.ComputeTangent(splitIndex, min(o.CornerCount, splitIndex, len(points)-1-splitIndex, 1+len(points)/4))
	return o.appendSegments(o.appendSegments(path, points[:splitIndex+1], startTangent, tangent), points[splitIndex:], tangent, endTangent)
}

func isStraight(points Polyline, tolerance float64) bool {
	chord := points[len(points)-1].Subtract(points[0])
	direction, length := chord.Normalize(), chord.GetLength()
	return !slices.ContainsFunc(points, func(point Point) bool {
		offset := point.Subtract(points[0])
		return offset.Subtract(direction.Scale(min(max(offset.Dot(direction), 0), length))).GetLength() > tolerance
	})
}

// fitSegment returns a least-squares segment, and the index of its largest error, or 0 if that is within tolerance.
func fitSegment(points Polyline, startTangent, endTangent Point, tolerance float64) (segment Cubic, worstIndex int) {
	const iterationCount, maxErrorRatio = 4, 5
	times := make([]float64, len(points))
	for i := range times {
		times[i] = float64(i) / float64(len(times)-1)
	}
	length := points.ComputeLength()
	for range iterationCount {
		segment = solveSegment(points, times, startTangent, endTangent, length)
		linear, quadratic := segment[1].Subtract(segment[0]).Scale(3), segment[0].Add(segment[2]).Subtract(segment[1].Scale(2)).Scale(3)
		cubic, maxSquaredError := segment[3].Subtract(segment[0]).Subtract(linear).Subtract(quadratic), 0.0
		for i := 1; i < len(points)-1; i++ {
			// One Newton step moves the parameter toward the nearest point of the segment.
			t := times[i]
			residual := points[i].Subtract(cubic.Scale(t).Add(quadratic).Scale(t).Add(linear).Scale(t).Add(segment[0]))
			velocity := cubic.Scale(3 * t).Add(quadratic.Scale(2)).Scale(t).Add(linear)
			if squaredError := residual.Dot(residual); squaredError >= maxSquaredError {
				maxSquaredError, worstIndex = squaredError, i
			}
			times[i] = clampUnit(t + residual.Dot(velocity)/(velocity.Dot(velocity)+1e-9))
		}
		if math.Sqrt(maxSquaredError) < tolerance {
			return segment, 0
		} else if math.Sqrt(maxSquaredError) > maxErrorRatio*tolerance {
			break
		}
	}
	return segment, worstIndex
}

// solveSegment solves the normal equations for the two handles, given the parameter of each point.
func solveSegment(points Polyline, times []float64, startTangent, endTangent Point, length float64) Cubic {
	start, end := points[0], points[len(points)-1]
	var a11, a12, a22 float64
	var right1, right2 Point
	for i, point := range points {
		b0, b1, b2, b3 := computeBasis(times[i])
		residual := point.Subtract(start.Scale(b0 + b1)).Subtract(end.Scale(b2 + b3))
		a11, a12, a22 = a11+b1*b1, a12+b1*b2, a22+b2*b2
		right1, right2 = right1.Add(residual.Scale(b1)), right2.Add(residual.Scale(b2))
	}
	if startTangent == (Point{}) {
		startTangent = right1.Scale(a22).Subtract(right2.Scale(a12)).Normalize()
	}
	if endTangent == (Point{}) {
		endTangent = right1.Scale(a12).Subtract(right2.Scale(a11)).Normalize()
	}
	a12 *= -startTangent.Dot(endTangent)
	first, second, determinant := right1.Dot(startTangent), -right2.Dot(endTangent), a11*a22-a12*a12+1e-12
	startHandle, endHandle := (first*a22-second*a12)/determinant, (second*a11-first*a12)/determinant
	if !(min(startHandle, endHandle) > 0.03*length && max(startHandle, endHandle) < length) {
		startHandle, endHandle = length/3, length/3
	}
	return Cubic{start, start.Add(startTangent.Scale(startHandle)), end.Subtract(endTangent.Scale(endHandle)), end}
}
