package curve

import (
	"math"
	"slices"
)

// Polyline is a nonempty sequence of points. A closed one ends with its first point.
type Polyline []Point

// IsClosed reports whether p returns to its start.
func (p Polyline) IsClosed() bool { return len(p) > 3 && p[0] == p[len(p)-1] }

// ComputeLength returns the arc length.
func (p Polyline) ComputeLength() (length float64) {
	for i := 1; i < len(p); i++ {
		length += p[i].Subtract(p[i-1]).GetLength()
	}
	return length
}

// Resample returns at least two points on p, with the same ends and equal arc lengths of at most maxSpacing between them.
func (p Polyline) Resample(maxSpacing float64) Polyline {
	length := p.ComputeLength()
	count := int(length/maxSpacing) + 1
	result := append(make(Polyline, 0, count+1), p[0])
	spacing, position := length/float64(count), 0.0
	for i := 1; i < len(p); i++ {
		step := p[i].Subtract(p[i-1])
		stepLength := step.GetLength()
		for len(result) < count && float64(len(result))*spacing < position+stepLength {
			result = append(result, p[i-1].Add(step.Scale((float64(len(result))*spacing-position)/stepLength)))
		}
		position += stepLength
	}
	return append(result, p[len(p)-1])
}

// getExtendedPoint accepts any index. It repeats a closed polyline, and reflects an open one through its ends.
func (p Polyline) getExtendedPoint(index int) Point {
	switch last := len(p) - 1; {
	case index >= 0 && index <= last:
		return p[index]
	case p.IsClosed():
		return p[(index%last+last)%last]
	case index < 0:
		return p[0].Scale(2).Subtract(p[min(-index, last)])
	default:
		return p[last].Scale(2).Subtract(p[max(2*last-index, 0)])
	}
}

// ComputeTangent returns the direction from the point reach indexes before index to the one reach indexes after it.
func (p Polyline) ComputeTangent(index, reach int) Point {
	return p.getExtendedPoint(index + reach).Subtract(p.getExtendedPoint(index - reach)).Normalize()
}

// blur applies a Gaussian with a standard deviation of sigma indexes. The ends of an open polyline stay.
func (p Polyline) blur(sigma float64) Polyline {
	radius := int(2.5*sigma) + 1
	weights, sum := make([]float64, 2*radius+1), 0.0
	for i := range weights {
		weights[i] = math.Exp(-0.5 * float64((i-radius)*(i-radius)) / (sigma * sigma))
		sum += weights[i]
	}
	padded := make(Polyline, len(p)+2*radius)
	for i := range padded {
		padded[i] = p.getExtendedPoint(i - radius)
	}
	result := make(Polyline, len(p))
	for i := range result {
		var total Point
		for offset, point := range padded[i:][:len(weights)] {
			total = total.Add(point.Scale(weights[offset]))
		}
		result[i] = total.Scale(1 / sum)
	}
	if !p.IsClosed() {
		result[0], result[len(p)-1] = p[0], p[len(p)-1]
	}
	return result
}

// Smooth removes oscillations with periods below about 6 sigma indexes from evenly spaced points. Unlike a single blur, it barely
// shrinks bends, because it adds back the blurred residual.
func (p Polyline) Smooth(sigma float64) Polyline {
	result := p.blur(sigma)
	for i, point := range result.blur(sigma) {
		result[i] = result[i].Scale(2).Subtract(point)
	}
	return result
}

// computeTurn returns the cosine of the angle between the directions over reach points before and after index.
func (p Polyline) computeTurn(index, reach int) float64 {
	before, after := p[index].Subtract(p.getExtendedPoint(index-reach)), p.getExtendedPoint(index+reach).Subtract(p[index])
	return before.Dot(after) / max(math.Sqrt(before.Dot(before)*after.Dot(after)), 1e-9)
}

// findCorners returns the indexes at which the direction over reach points changes by a local maximum above 55 degrees. A wiggle
// is no corner, because its turn vanishes at twice that reach, and a tight arc is none, because its turn doubles.
func (p Polyline) findCorners(reach int) (indexes []int) {
	const maxCosine, maxAngleRatio = 0.57, 1.5
	first, end := reach, len(p)-reach
	if p.IsClosed() {
		first, end = 0, len(p)-1
	}
	if end-first < 1 || (p.IsClosed() && len(p) < 6*reach) {
		return nil
	}
	cosines := make([]float64, end-first)
	for i := range cosines {
		cosines[i] = p.computeTurn(first+i, reach)
	}
	for i, cosine := range cosines {
		if cosine >= maxCosine || cosine > slices.Min(cosines[max(0, i-reach):min(len(cosines), i+reach+1)]) {
			continue
		}
		wideCosine := p.computeTurn(first+i, 2*reach)
		isSeparate := len(indexes) == 0 || min(first+i-indexes[len(indexes)-1], indexes[0]+len(p)-1-first-i) > reach
		if isSeparate && wideCosine < maxCosine && math.Acos(max(-1, wideCosine)) < maxAngleRatio*math.Acos(max(-1, cosine)) {
			indexes = append(indexes, first+i)
		}
	}
	return indexes
}

// splitAtCorners returns the consecutive parts of p between its corners. Those of a closed polyline start at a corner.
func (p Polyline) splitAtCorners(reach int) (parts []Polyline) {
	corners, start := p.findCorners(reach), 0
	if len(corners) == 0 {
		return []Polyline{p}
	}
	sharpened := slices.Clone(p)
	for _, corner := range corners {
		p.sharpenCorner(sharpened, corner, reach)
	}
	if p.IsClosed() {
		start = corners[0]
		sharpened, corners = slices.Concat(sharpened[:len(p)-1], sharpened[:start+1]), corners[1:]
	}
	for _, corner := range corners {
		parts, start = append(parts, sharpened[start:corner+1]), corner
	}
	return append(parts, sharpened[start:])
}

// sharpenCorner undoes the rounding of a corner of p in result: it extends the two sides to their intersection, if that is near.
func (p Polyline) sharpenCorner(result Polyline, corner, reach int) {
	count := (reach + 1) / 2
	before, after := p.getExtendedPoint(corner-count), p.getExtendedPoint(corner+count)
	inward, outward := before.Subtract(p.getExtendedPoint(corner-count-reach)), p.getExtendedPoint(corner+count+reach).Subtract(after)
	chord := after.Subtract(before)
	apex := before.Add(inward.Scale((chord.X*outward.Y - chord.Y*outward.X) / (inward.X*outward.Y - inward.Y*outward.X)))
	if !(apex.Subtract(p[corner]).GetLength() < 0.5*inward.GetLength()) { // Parallel sides give NaN.
		return
	}
	for offset := range count {
		share := float64(offset) / float64(count)
		result[(corner-offset+len(p)-1)%(len(p)-1)] = apex.Add(before.Subtract(apex).Scale(share))
		result[(corner+offset)%(len(p)-1)] = apex.Add(after.Subtract(apex).Scale(share))
	}
}
