package plane

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// Blur applies a Gaussian with standard deviation sigma in pixels, truncated at 3 sigma. Border pixels are replicated.
func (p Plane) Blur(sigma float64) Plane {
	radius := int(3*sigma + 0.5)
	taps, sum := make([]float32, radius+1), float32(-1)
	for offset := range taps {
		taps[offset] = float32(math.Exp(-0.5 * float64(offset*offset) / (sigma*sigma + 1e-12)))
		sum += 2 * taps[offset]
	}
	taps[0] /= 2 // addScaledSum receives the center row twice.
	result, padded := New(p.Width, p.Height), make([]float32, p.Width+2*radius)
	row := padded[radius:][:p.Width]
	for y := range p.Height {
		clear(row)
		for offset, weight := range taps {
			addScaledSum(row, p.GetRow(max(y-offset, 0)), p.GetRow(min(y+offset, p.Height-1)), weight/sum)
		}
		for offset := range radius {
			padded[offset], padded[len(padded)-1-offset] = row[0], row[p.Width-1]
		}
		for offset, weight := range taps {
			addScaledSum(result.GetRow(y), padded[radius-offset:], padded[radius+offset:], weight/sum)
		}
	}
	return result
}

func addScaledSum(destination, first, second []float32, scale float32) {
	kernel.ApplyFlat(kernel.AddScaledSum, kernel.Constants{scale}, destination, first, second)
}

// ReduceNeighborhoods sets result to the kernel.Minimum or kernel.Maximum of the 3×3 pixels around each pixel of p.
func (p Plane) ReduceNeighborhoods(function kernel.Function, result []float32) {
	padded := make([]float32, p.Width+2)
	columns := padded[1:][:p.Width]
	reduceRows := func(result, first, second, third []float32) {
		kernel.ApplyFlat(function, kernel.Constants{}, result, first, second)
		kernel.ApplyFlat(function, kernel.Constants{}, result, result, third)
	}
	for y := range p.Height {
		reduceRows(columns, p.GetRow(max(y-1, 0)), p.GetRow(y), p.GetRow(min(y+1, p.Height-1)))
		padded[0], padded[p.Width+1] = columns[0], columns[p.Width-1]
		reduceRows(result[y*p.Width:][:p.Width], padded, padded[1:], padded[2:])
	}
}

// Resize averages areas when it shrinks p, and interpolates bilinearly otherwise. At the size of p it returns p itself.
func (p Plane) Resize(width, height int) Plane {
	if width == p.Width && height == p.Height {
		return p
	}
	if width > p.Width || height > p.Height {
		return p.enlargeRows(width).enlargeColumns(height)
	}
	if 2*width == p.Width && 2*height == p.Height {
		return p.halveSize()
	}
	return p.shrinkAndTranspose(height).shrinkAndTranspose(width)
}

// halveSize is the most common case of Resize in one pass, with the same rounding.
func (p Plane) halveSize() Plane {
	result, means := New(p.Width/2, p.Height/2), make([]float32, p.Width)
	for y := range result.Height {
		kernel.ApplyFlat(kernel.Combine, kernel.Constants{0.5, 0.5}, means, p.GetRow(2*y), p.GetRow(2*y+1))
		row := result.GetRow(y)
		for x := range row {
			row[x] = 0.5 * (means[2*x] + means[2*x+1])
		}
	}
	return result
}

// locateNeighbors returns the two pixels of sourceLength between which the pixel index of length lies, as in SampleBilinear.
func locateNeighbors(index, length, sourceLength int) (first, second int, fraction float32) {
	position := Clamp((float32(index)+0.5)*(float32(sourceLength)/float32(length))-0.5, 0, float32(sourceLength-1))
	return int(position), min(int(position)+1, sourceLength-1), position - float32(int(position))
}

func (p Plane) enlargeRows(width int) Plane {
	result := New(width, p.Height)
	for x := range width {
		left, right, fraction := locateNeighbors(x, width, p.Width)
		for y := range p.Height {
			result.Values[y*width+x] = p.Values[y*p.Width+left] + fraction*(p.Values[y*p.Width+right]-p.Values[y*p.Width+left])
		}
	}
	return result
}

func (p Plane) enlargeColumns(height int) Plane {
	result := New(p.Width, height)
	for y := range height {
		top, bottom, fraction := locateNeighbors(y, height, p.Height)
		row, lowerRow := result.GetRow(y), p.GetRow(bottom)
		for x, upper := range p.GetRow(top) {
			row[x] = upper + fraction*(lowerRow[x]-upper)
		}
	}
	return result
}

// shrinkAndTranspose averages the rows of p into rowCount rows, and returns them as columns.
func (p Plane) shrinkAndTranspose(rowCount int) Plane {
	const blockLength = kernel.LaneCount // The rows that are transposed together
	result, buffer := New(rowCount, p.Width), New(p.Width, blockLength+1)
	terms := buffer.GetRow(blockLength)
	for row := range rowCount {
		sums, start, end := buffer.GetRow(row%blockLength), row*p.Height, (row+1)*p.Height // in units of 1/rowCount source rows
		clear(sums)
		for y := start / rowCount; y*rowCount < end; y++ {
			weight := float32(min(end, (y+1)*rowCount)-max(start, y*rowCount)) / float32(p.Height)
			// A fused multiply-add would round differently, and change the pixels of stored generators.
			kernel.ApplyFlat(kernel.Scale, kernel.Constants{weight}, terms, p.GetRow(y))
			kernel.ApplyFlat(kernel.Add, kernel.Constants{}, sums, terms)
		}
		if count := row%blockLength + 1; count == blockLength || row == rowCount-1 {
			kernel.Transpose(result.Values[row+1-count:], buffer.Values, count, p.Width, rowCount)
		}
	}
	return result
}

// SampleBilinear interpolates p at (x, y). Border pixels are replicated.
func (p Plane) SampleBilinear(x, y float32) float32 {
	x, y = Clamp(x, 0, float32(p.Width-1)), Clamp(y, 0, float32(p.Height-1))
	left, top := int(x), int(y)
	right, upperRow, lowerRow := min(left+1, p.Width-1), top*p.Width, min(top+1, p.Height-1)*p.Width
	x, y = x-float32(left), y-float32(top)
	upper := p.Values[upperRow+left] + x*(p.Values[upperRow+right]-p.Values[upperRow+left])
	lower := p.Values[lowerRow+left] + x*(p.Values[lowerRow+right]-p.Values[lowerRow+left])
	return upper + y*(lower-upper)
}

// ComputeGradient returns the central differences of p at pixel (x, y).
func (p Plane) ComputeGradient(x, y int) (slopeX, slopeY float32) {
	row := y * p.Width
	return (p.Values[row+min(x+1, p.Width-1)] - p.Values[row+max(x-1, 0)]) / 2,
		(p.Values[min(y+1, p.Height-1)*p.Width+x] - p.Values[max(y-1, 0)*p.Width+x]) / 2
}

// ComputeEdges returns the norm of the central differences over both axes and all channels.
func ComputeEdges(channels ...Plane) Plane {
	result := New(channels[0].Width, channels[0].Height)
	buffer := New(result.Width+2, 3)
	padded, slopesX, slopesY := buffer.GetRow(0), buffer.GetRow(1)[:result.Width], buffer.GetRow(2)[:result.Width]
	squareSlopes := func(squares, next, previous []float32) {
		kernel.ApplyFlat(kernel.Combine, kernel.Constants{0.5, -0.5}, squares, next, previous)
		kernel.ApplyFlat(kernel.Multiply, kernel.Constants{}, squares, squares, squares)
	}
	for y := range result.Height {
		sums := result.GetRow(y)
		for _, channel := range channels {
			copy(padded[1:], channel.GetRow(y))
			padded[0], padded[result.Width+1] = padded[1], padded[result.Width]
			squareSlopes(slopesX, padded[2:], padded)
			squareSlopes(slopesY, channel.GetRow(min(y+1, result.Height-1)), channel.GetRow(max(y-1, 0)))
			kernel.ApplyFlat(kernel.AddScaledSum, kernel.Constants{1}, sums, slopesX, slopesY)
		}
		for x, sum := range sums {
			sums[x] = float32(math.Sqrt(float64(sum)))
		}
	}
	return result
}
