package decoding

// This file sums consecutive rows, so that a reduction does its floating-point work once per band of rows, and not once per row.

import (
	"encoding/binary"
	"image"
	"image/color"
	"math"
	"sync"
)

// band holds one value per column for consecutive rows.
type band struct {
	// sums has the planes of a pixelRow. A plane is nil if it is constant or repeats the luminance.
	sums [][]uint32
	// maxDarknesses is nil unless it is needed. It is in the units of a pixelRow.
	maxDarknesses []uint16
}

// bandReader reads an area of an image.
type bandReader interface {
	// readBand returns the area's rows from top up to bottom. Each call continues the previous one, and reuses its result.
	readBand(top, bottom int) (*band, error)
	// getLuminances returns the area on a white backdrop. It requires reduction.ComputesDigest, and that every row has been read.
	getLuminances() *image.Gray
}

func newBand(width, planeCount int, target Reduction, hasPlane func(plane int) bool) band {
	created := band{sums: make([][]uint32, planeCount)}
	for plane := range created.sums {
		if hasPlane(plane) {
			created.sums[plane] = make([]uint32, width)
		}
	}
	if target.IsSketch {
		created.maxDarknesses = make([]uint16, width)
	}
	return created
}

func newBandReader(source rowSource, area image.Rectangle, planeCount int, target Reduction) bandReader {
	if standard, isStandard := source.(StandardImage); isStandard {
		switch typed := standard.Image.(type) {
		case *image.Gray:
			return newByteBandReader(typed, nil, area, planeCount, target)
		case *image.YCbCr:
			return newByteBandReader(&image.Gray{Pix: typed.Y, Stride: typed.YStride, Rect: typed.Rect}, typed, area, planeCount, target)
		}
	}
	width, _ := source.getDimensions()
	reader := &rowBandReader{
		band: newBand(area.Dx(), planeCount, target, func(int) bool { return true }), source: source, area: area, row: newPixelRow(width, planeCount),
	}
	if target.ComputesDigest {
		reader.luminances = image.NewGray(image.Rectangle{Max: area.Size()})
	}
	return reader
}

// rowBandReader reads any rowSource.
type rowBandReader struct {
	band
	source     rowSource
	area       image.Rectangle
	row        pixelRow
	luminances *image.Gray
}

func (r *rowBandReader) getLuminances() *image.Gray { return r.luminances }

func (r *rowBandReader) readBand(top, bottom int) (*band, error) {
	for _, sums := range r.sums {
		clear(sums)
	}
	clear(r.maxDarknesses)
	pixels := r.row.selectColumns(r.area.Min.X, r.area.Max.X)
	for y := top; y < bottom; y++ {
		if err := r.source.readRow(r.area.Min.Y+y, r.row); err != nil {
			return nil, err
		}
		for plane, values := range pixels {
			sums := r.sums[plane][:len(values)]
			for x, value := range values {
				sums[x] += uint32(value)
			}
		}
		darknesses := r.maxDarknesses
		opacities, luminances := pixels[OpacityPlane][:len(darknesses)], pixels[LuminancePlane][:len(darknesses)]
		for x, darkness := range darknesses {
			darknesses[x] = uint16(max(int(darkness), int(opacities[x])-int(luminances[x])))
		}
		if r.luminances != nil {
			flattenRow(r.luminances.Pix[y*r.luminances.Stride:], pixels)
		}
	}
	return &r.band, nil
}

// byteBandReader reads an opaque image with 8-bit luma, which nearly every photo and scan is. It handles 8 pixels per integer.
type byteBandReader struct {
	band
	luma *image.Gray
	// colors is nil unless the band has color planes.
	colors *image.YCbCr
	area   image.Rectangle
	lanes  []lane
	// colorSums holds the sum of red in the lower 16 bits of each column's value, and that of blue in the upper ones.
	colorSums []uint32
}

// lane holds the 16-bit sums of the even and of the odd ones of 8 columns, and the 8-bit maximum darkness of each.
type lane struct{ evenSums, oddSums, maxDarknesses uint64 }

const (
	laneWidth = 8
	// maxLaneRowCount is the number of bytes whose sum fits into 16 bits.
	maxLaneRowCount = math.MaxUint16 / math.MaxUint8
	// byteScale converts a byte to the units of a pixelRow.
	byteScale = 0x101
)

// newByteBandReader takes nil for the colors of a gray image.
func newByteBandReader(luma *image.Gray, colors *image.YCbCr, area image.Rectangle, planeCount int, target Reduction) *byteBandReader {
	reader := &byteBandReader{luma: luma, area: area, lanes: make([]lane, area.Dx()/laneWidth)}
	if colors != nil && planeCount == colorPlaneCount {
		reader.colors, reader.colorSums = colors, make([]uint32, area.Dx())
	}
	reader.band = newBand(area.Dx(), planeCount, target, func(plane int) bool {
		return plane == LuminancePlane || (plane != OpacityPlane && reader.colors != nil)
	})
	return reader
}

func (r *byteBandReader) getLuminances() *image.Gray {
	return &image.Gray{Pix: r.luma.Pix[r.luma.PixOffset(r.area.Min.X, r.area.Min.Y):], Stride: r.luma.Stride, Rect: image.Rectangle{Max: r.area.Size()}}
}

func (r *byteBandReader) readBand(top, bottom int) (*band, error) {
	for _, sums := range r.sums {
		clear(sums)
	}
	clear(r.maxDarknesses)
	for ; top < bottom; top += maxLaneRowCount {
		for y := r.area.Min.Y + top; y < r.area.Min.Y+min(bottom, top+maxLaneRowCount); y++ {
			row := r.luma.Pix[r.luma.PixOffset(r.area.Min.X, y):][:r.area.Dx()]
			if r.addLuma(row); r.colors != nil {
				r.addColors(y, row)
			}
		}
		r.flushSums()
	}
	return &r.band, nil
}

func (r *byteBandReader) addLuma(row []uint8) {
	const evenBytes, highBits = 0x00ff00ff00ff00ff, 0x8080808080808080
	lanes := r.lanes
	for index := range lanes {
		values, lane := binary.LittleEndian.Uint64(row[index*laneWidth:]), &lanes[index]
		lane.evenSums, lane.oddSums = lane.evenSums+values&evenBytes, lane.oddSums+values>>8&evenBytes
	}
	for index := 0; index < len(lanes) && r.maxDarknesses != nil; index++ {
		darknesses, maxima := ^binary.LittleEndian.Uint64(row[index*laneWidth:]), lanes[index].maxDarknesses
		// The high bit of each byte says whether the new value is at least the maximum. Setting it first keeps borrows inside the byte.
		isGreater := (darknesses&^maxima | ^(darknesses^maxima)&((darknesses|highBits)-maxima&^highBits)) & highBits
		lanes[index].maxDarknesses = maxima ^ (darknesses^maxima)&(isGreater>>7*0xff)
	}
	for x := len(lanes) * laneWidth; x < len(row); x++ {
		if r.sums[LuminancePlane][x] += uint32(row[x]) * byteScale; r.maxDarknesses != nil {
			r.maxDarknesses[x] = max(r.maxDarknesses[x], uint16(^row[x])*byteScale)
		}
	}
}

// colorTables holds red by Cr and luma, and blue by Cb and luma.
type colorTables struct{ reds, blues [256][256]uint8 }

var getColorTables = sync.OnceValue(func() *colorTables {
	tables := &colorTables{}
	for index := range 256 * 256 {
		chroma, luma := uint8(index>>8), uint8(index)
		tables.reds[chroma][luma], _, tables.blues[chroma][luma] = color.YCbCrToRGB(luma, chroma, chroma)
	}
	return tables
})

func (r *byteBandReader) addColors(y int, row []uint8) {
	tables, sums, left := getColorTables(), r.colorSums[:len(row)], r.area.Min.X
	start := r.colors.COffset(0, y)
	blueChromas, redChromas := r.colors.Cb[start:], r.colors.Cr[start:]
	pixelsPerChroma, x := 4/(r.colors.COffset(4, y)-start), 0
	if pixelsPerChroma == 2 && left%2 == 0 {
		blueChromas := blueChromas[left/2:][:len(row)/2]
		redChromas := redChromas[left/2:][:len(blueChromas)]
		for index, blueChroma := range blueChromas {
			reds, blues := &tables.reds[redChromas[index]], &tables.blues[blueChroma]
			lumas, pairSums := (*[2]uint8)(row[2*index:2*index+2]), (*[2]uint32)(sums[2*index:2*index+2])
			first, second := lumas[0], lumas[1]
			pairSums[0] += uint32(reds[first]) | uint32(blues[first])<<16
			pairSums[1] += uint32(reds[second]) | uint32(blues[second])<<16
		}
		x = 2 * len(blueChromas)
	}
	for shift := pixelsPerChroma / 2; x < len(row); x++ {
		index := (left + x) >> shift
		sums[x] += uint32(tables.reds[redChromas[index]][row[x]]) | uint32(tables.blues[blueChromas[index]][row[x]])<<16
	}
}

// flushSums moves lanes and colorSums into the band.
func (r *byteBandReader) flushSums() {
	for index, lane := range r.lanes {
		sums := (*[laneWidth]uint32)(r.sums[LuminancePlane][index*laneWidth:])
		for x := 0; x < laneWidth; x, lane.evenSums, lane.oddSums = x+2, lane.evenSums>>16, lane.oddSums>>16 {
			sums[x], sums[x+1] = sums[x]+uint32(uint16(lane.evenSums))*byteScale, sums[x+1]+uint32(uint16(lane.oddSums))*byteScale
		}
		if r.maxDarknesses != nil {
			darknesses := (*[laneWidth]uint16)(r.maxDarknesses[index*laneWidth:])
			for x := range darknesses {
				darknesses[x], lane.maxDarknesses = max(darknesses[x], uint16(uint8(lane.maxDarknesses))*byteScale), lane.maxDarknesses>>8
			}
		}
	}
	if r.colors != nil {
		reds, blues := r.sums[redPlane][:len(r.colorSums)], r.sums[bluePlane][:len(r.colorSums)]
		for x, sum := range r.colorSums {
			reds[x], blues[x] = reds[x]+sum&math.MaxUint16*byteScale, blues[x]+sum>>16*byteScale
		}
	}
	clear(r.lanes)
	clear(r.colorSums)
}
