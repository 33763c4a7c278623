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

// blur sets result to p after the symmetric filter weights. The ends of an open polyline stay. padded is a buffer for p and the
// filter's reach on each side, and result may be its start or p.
func (p Polyline) blur(result, padded Polyline, weights []float64) {
	radius, isClosed, first, last := len(weights)-1, p.IsClosed(), p[0], p[len(p)-1]
	copy(padded[radius:], p)
	for i := range radius {
		padded[i], padded[radius+len(p)+i] = p.getExtendedPoint(i-radius), p.getExtendedPoint(len(p)+i)
	}
	for i := range result {
		window := padded[i:][:2*radius+1]
		total := window[radius].Scale(weights[0])
		for offset := 1; offset < len(weights); offset++ {
			total = total.Add(window[radius-offset].Add(window[radius+offset]).Scale(weights[offset]))
		}
		result[i] = total
	}
	if !isClosed {
		result[0], result[len(p)-1] = first, last
	}
}

// listGaussianWeights returns the weights of the offsets from 0, for a standard deviation of sigma.
func listGaussianWeights(sigma float64) []float64 {
	weights, sum := make([]float64, int(2.5*sigma)+2), -1.0
	base := math.Exp(-0.5 / (sigma * sigma))
	weight, ratio := 1.0, base
	for offset := range weights {
		weights[offset], sum = weight, sum+2*weight
		weight, ratio = weight*ratio, ratio*base*base
	}
	for offset := range weights {
		weights[offset] /= sum
	}
	return weights
}

// Smooth removes oscillations with periods below about 6 sigma indexes from evenly spaced points. Unlike a single blur, it barely
// shrinks bends, because it adds back the blurred residual.
func (p Polyline) Smooth(sigma float64) Polyline {
	weights := listGaussianWeights(sigma)
	result, padded := make(Polyline, len(p)), make(Polyline, len(p)+2*(len(weights)-1))
	p.blur(result, padded, weights)
	result.blur(padded[:len(p)], padded, weights)
	for i, point := range padded[:len(p)] {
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
