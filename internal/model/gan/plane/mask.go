package plane

import (
	"image"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// A mask is a Plane whose values are 0 or 1.

// ConvertBool returns 1 for true and 0 for false.
func ConvertBool(isSet bool) float32 {
	if isSet {
		return 1
	}
	return 0
}

// SelectAbove returns the mask of the pixels that exceed threshold.
func (p Plane) SelectAbove(threshold float32) Plane {
	return p.MapValues(func(value float32) float32 { return ConvertBool(value > threshold) })
}

// FindBounds returns the bounding box of the pixels above 0.
func (p Plane) FindBounds() (bounds image.Rectangle) {
	for y := range p.Height {
		row := p.GetRow(y)
		if start := slices.IndexFunc(row, func(value float32) bool { return value > 0 }); start >= 0 {
			end := len(row)
			for !(row[end-1] > 0) {
				end--
			}
			bounds = bounds.Union(image.Rect(start, y, end, y+1))
		}
	}
	return bounds
}

// Invert returns 1 minus each pixel.
func (p Plane) Invert() Plane { return p.applyAffine(-1, 1) }

func (p Plane) applyAffine(scale, shift float32) Plane {
	result := New(p.Width, p.Height)
	kernel.ApplyFlat(kernel.Combine, kernel.Constants{scale, 0, shift}, result.Values, p.Values, result.Values)
	return result
}

// Dilate returns the mask of the pixels within radius of the mask p.
func (p Plane) Dilate(radius float32) Plane {
	// The disc is a stack of horizontal segments. From its top to its center, widened holds p under the segment of each row.
	result, widened, halfWidth := New(p.Width, p.Height), slices.Clone(p.Values), 0
	addMask := func(destination, source kernel.Operand, rowCount, columnCount int) {
		kernel.Apply(kernel.Maximum, kernel.Extent{BlockCount: 1, RowCount: rowCount, ColumnCount: columnCount}, kernel.Constants{}, destination, destination, source)
	}
	viewRows := func(values []float32, offset int) kernel.Operand {
		return kernel.Operand{Values: values[offset:], RowStride: p.Width}
	}
	for y := min(int(radius), p.Height-1); y >= 0; y-- {
		for x := halfWidth + 1; x < p.Width && float32(math.Sqrt(float64(x*x+y*y))) <= radius; x++ {
			addMask(viewRows(widened, 0), viewRows(p.Values, x), p.Height, p.Width-x)
			addMask(viewRows(widened, x), viewRows(p.Values, 0), p.Height, p.Width-x)
			halfWidth = x
		}
		addMask(viewRows(result.Values, 0), viewRows(widened, y*p.Width), p.Height-y, p.Width)
		addMask(viewRows(result.Values, y*p.Width), viewRows(widened, 0), p.Height-y, p.Width)
	}
	return result
}

// Erode returns the mask of the pixels that are farther than radius from the complement of the mask p.
func (p Plane) Erode(radius float32) Plane { return p.Invert().Dilate(radius).Invert() }

// ComputeDistances returns each pixel's Euclidean distance to the mask p: at least Width + Height if the mask is empty.
func (p Plane) ComputeDistances() Plane {
	limit := float32(p.Width + p.Height)
	result := p.applyAffine(-limit, limit)
	steps, ones := make([]float32, p.Width), slices.Repeat([]float32{1}, p.Width)
	limitRow := func(y, neighborY int) {
		kernel.ApplyFlat(kernel.Combine, kernel.Constants{1, 1}, steps, result.GetRow(neighborY), ones)
		kernel.ApplyFlat(kernel.Minimum, kernel.Constants{}, result.GetRow(y), result.GetRow(y), steps)
	}
	for y := 1; y < p.Height; y++ {
		limitRow(y, y-1)
	}
	for y := p.Height - 2; y >= 0; y-- {
		limitRow(y, y+1)
	}
	// No pixel is nearer to a column beyond a pixel of the mask, so each run of other pixels is independent.
	scratch := envelope{make([]float32, p.Width), make([]float32, p.Width), make([]int, p.Width)}
	for y := range p.Height {
		row := result.GetRow(y)
		for end := 0; end < len(row); end++ {
			if start := end; row[start] != 0 {
				for end < len(row) && row[end] != 0 {
					end++
				}
				scratch.addHorizontalDistances(row[max(start-1, 0):min(end+1, len(row))])
			}
		}
	}
	return result
}

// envelope is the lower envelope of one parabola per column, which is the squared distance in a row.
type envelope struct {
	squares, starts []float32
	columns         []int
}

// addHorizontalDistances replaces the vertical distances in row with Euclidean ones.
func (e envelope) addHorizontalDistances(row []float32) {
	squares, starts, columns, count := e.squares[:len(row)], e.starts[:len(row)], e.columns[:len(row)], 0
	for x, distance := range row {
		squares[x] = distance * distance
		start := float32(math.Inf(-1))
		for ; count > 0; count-- {
			last := columns[count-1]
			if start = (squares[x] - squares[last] + float32(x*x-last*last)) / float32(2*(x-last)); start > starts[count-1] {
				break
			}
		}
		columns[count], starts[count] = x, start
		count++
	}
	for x := len(row) - 1; x >= 0; x-- {
		for starts[count-1] > float32(x) {
			count--
		}
		column := columns[count-1]
		row[x] = float32(math.Sqrt(float64(squares[column]) + float64((x-column)*(x-column))))
	}
}

// FindComponents returns the pixel indices of each 4-connected component of the mask p, largest first.
func (p Plane) FindComponents() [][]int32 {
	var components [][]int32
	remaining, area := make([]bool, len(p.Values)), 0
	for index, value := range p.Values {
		if value > 0 {
			remaining[index], area = true, area+1
		}
	}
	queue := make([]int32, 0, area)
	visitPixel := func(index int, isInside bool) {
		if isInside && remaining[index] {
			remaining[index], queue = false, append(queue, int32(index))
		}
	}
	for seed := 0; len(queue) < area; seed++ {
		start := len(queue)
		visitPixel(seed, true)
		for next := start; next < len(queue); next++ {
			index, x := int(queue[next]), int(queue[next]%int32(p.Width))
			visitPixel(index-1, x > 0)
			visitPixel(index+1, x < p.Width-1)
			visitPixel(index-p.Width, index >= p.Width)
			visitPixel(index+p.Width, index+p.Width < len(remaining))
		}
		if len(queue) > start {
			components = append(components, slices.Clip(queue[start:]))
		}
	}
	slices.SortStableFunc(components, func(first, second []int32) int { return len(second) - len(first) })
	return components
}

// KeepLargeComponents removes the components of the mask p whose area is below minRatio times the largest area.
func (p Plane) KeepLargeComponents(minRatio float64) Plane {
	result, components := New(p.Width, p.Height), p.FindComponents()
	for _, component := range components {
		if float64(len(component)) >= minRatio*float64(len(components[0])) {
			result.setPixels(component)
		}
	}
	return result
}

// FillHoles adds to the mask p the components of its complement that do not touch the border and have at most maxArea pixels.
func (p Plane) FillHoles(maxArea int) Plane {
	result := p.SelectAbove(0)
	isOnBorder := func(index int32) bool {
		x, y := int(index)%p.Width, int(index)/p.Width
		return x == 0 || y == 0 || x == p.Width-1 || y == p.Height-1
	}
	for _, component := range p.Invert().FindComponents() {
		if len(component) <= maxArea && !slices.ContainsFunc(component, isOnBorder) {
			result.setPixels(component)
		}
	}
	return result
}

func (p Plane) setPixels(indices []int32) {
	for _, index := range indices {
		p.Values[index] = 1
	}
}

// ComputeOverlap returns the intersection over union of two masks, or 1 if both are empty.
func ComputeOverlap(first, second Plane) float32 {
	intersection := first.MultiplyValues(second).ComputeMean()
	return (intersection + 1e-9) / (first.ComputeMean() + second.ComputeMean() - intersection + 1e-9)
}

// ComputeOtsuThreshold returns the threshold that maximizes the variance between two classes of the nonnegative pixels of p.
func (p Plane) ComputeOtsuThreshold() float32 {
	const binCount = 256
	var counts [binCount]float64
	var totalSum, lowCount, lowSum, bestVariance float64
	binWidth, bestBin := (slices.Max(p.Values)+1e-9)/binCount, 0
	for _, value := range p.Values {
		bin := int(Clamp(value/binWidth, 0, binCount-1))
		counts[bin]++
		totalSum += float64(bin)
	}
	for bin, count := range counts {
		lowCount, lowSum = lowCount+count, lowSum+count*float64(bin)
		if highCount := float64(len(p.Values)) - lowCount; lowCount > 0 && highCount > 0 {
			gap := (totalSum-lowSum)/highCount - lowSum/lowCount
			if variance := lowCount * highCount * gap * gap; variance > bestVariance {
				bestVariance, bestBin = variance, bin
			}
		}
	}
	return float32(bestBin+1) * binWidth
}
