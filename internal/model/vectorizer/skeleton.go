package vectorizer

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
)

// listNeighborOffsets returns the offsets of the eight neighbors, clockwise from the right one.
func (b bitmap) listNeighborOffsets() [8]int32 {
	width := int32(b.width)
	return [8]int32{1, width + 1, width, width - 1, -1, -width - 1, -width, -width + 1}
}

// getNeighborhood has one bit for each of listNeighborOffsets.
func (b bitmap) getNeighborhood(index int32) uint8 {
	above, row, below := b.pixels[int(index)-b.width-1:][:3], b.pixels[index-1:][:3], b.pixels[int(index)+b.width-1:][:3]
	return row[2] | below[2]<<1 | below[1]<<2 | below[0]<<3 | row[0]<<4 | above[0]<<5 | above[1]<<6 | above[2]<<7
}

const straightNeighbors = 0b01010101

// getLinks omits from a neighborhood the diagonal neighbors that a straight one also reaches.
func getLinks(neighborhood uint8) uint8 {
	straight := neighborhood & straightNeighbors
	return neighborhood &^ (bits.RotateLeft8(straight, 1) | bits.RotateLeft8(straight, -1))
}

// isRemovable reports whether a pixel is not an end, and its removal keeps the topology (Yokoi's number is 1).
func isRemovable(neighborhood uint8) bool {
	clearBits := ^neighborhood
	transitions := clearBits & straightNeighbors &^ (bits.RotateLeft8(clearBits, -1) & bits.RotateLeft8(clearBits, -2))
	return bits.OnesCount8(transitions) == 1 && bits.OnesCount8(neighborhood) > 1
}

// getWindow has one bit for each of the 3×3 pixels around index, row by row.
func (b bitmap) getWindow(index int32) uint32 {
	loadRow := func(center int) uint32 { return binary.LittleEndian.Uint32(b.pixels[center-1:]) }
	rows := loadRow(int(index)-b.width) | loadRow(int(index))<<3 | loadRow(int(index)+b.width)<<6
	return rows&0o111 | rows>>7&0o222 | rows>>14&0o444
}

// listRemovableWindows has for the top, bottom, right and left side a 1 for each window whose center is a removable pixel of that side.
var listRemovableWindows = sync.OnceValue(func() (tables [4][512]uint8) {
	const width, center = 3, 4
	for window := range tables[0] {
		pixels := make([]uint8, width*width)
		for bit := range pixels {
			pixels[bit] = uint8(window >> bit & 1)
		}
		for side, offset := range [...]int{-width, width, 1, -1} {
			if pixels[center] > pixels[center+offset] && isRemovable(bitmap{width, pixels}.getNeighborhood(center)) {
				tables[side][window] = 1
			}
		}
	}
	return tables
})

// thin removes the border pixels of b from each side in turn until lines of one pixel remain. indexes has the pixels that are set,
// and the result those that remain.
func (b bitmap) thin(indexes []int32) []int32 {
	tables, candidates := listRemovableWindows(), make([]int32, len(indexes))
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for side := range tables {
			count := 0
			for _, index := range indexes { // A branch here is unpredictable, and takes twice as long.
				candidates[count] = index
				count += int(tables[side][b.getWindow(index)])
			}
			// Rosenfeld showed that removing all of one side's candidates at once keeps the topology.
			for _, index := range candidates[:count] {
				b.pixels[index], hasChanged = 0, true
			}
		}
		indexes = b.selectSetPixels(indexes)
	}
	return indexes
}

func (b bitmap) selectSetPixels(indexes []int32) []int32 {
	count := 0
	for _, index := range indexes {
		indexes[count] = index
		count += int(b.pixels[index])
	}
	return indexes[:count]
}

func (b bitmap) countLinks(index int32) int {
	return bits.OnesCount8(getLinks(b.getNeighborhood(index)))
}

// traceChains splits a skeleton into chains of pixels between ends and junctions. A cycle starts and ends at the same pixel, and so
// does an isolated pixel.
func (b bitmap) traceChains(indexes []int32) (chains [][]int32) {
	offsets, tracedLinks := b.listNeighborOffsets(), make([]uint8, len(b.pixels))
	getOpenLinks := func(index int32) uint8 { return getLinks(b.getNeighborhood(index)) &^ tracedLinks[index] }
	traceFrom := func(start int32) {
		for getOpenLinks(start) != 0 {
			chain := []int32{start}
			for index := start; len(chain) == 1 || (index != start && b.countLinks(index) == 2); chain = append(chain, index) {
				direction := bits.TrailingZeros8(getOpenLinks(index))
				tracedLinks[index] |= 1 << direction
				index += offsets[direction]
				tracedLinks[index] |= 1 << (direction ^ 4)
			}
			chains = append(chains, chain)
		}
	}
	for _, index := range indexes {
		if count := b.countLinks(index); count == 0 {
			chains = append(chains, []int32{index, index})
		} else if count != 2 {
			traceFrom(index)
		}
	}
	for _, index := range indexes {
		traceFrom(index)
	}
	return chains
}

// extractSkeleton returns the skeleton of mask and its chains. It omits the pixels that are nonzero in excluded, and spurs that
// barely extend beyond the line from which they start.
func extractSkeleton(mask bitmap, indexes []int32, excluded []uint8) (bitmap, [][]int32) {
	skeleton := bitmap{mask.width, slices.Clone(mask.pixels)}
	indexes = skeleton.thin(indexes)
	var spurs []int32
	for _, chain := range skeleton.traceChains(indexes) {
		if skeleton.countLinks(chain[0]) == 1 {
			slices.Reverse(chain)
		}
		if skeleton.countLinks(chain[0]) > 2 && skeleton.countLinks(chain[len(chain)-1]) == 1 &&
			float64(len(chain)) < gridScale*(1.3*mask.measureRadius(mask.getPoint(chain[0]))+0.5) {
			spurs = append(spurs, chain[1:]...)
		}
	}
	for _, index := range spurs {
		skeleton.pixels[index] = 0
	}
	for _, index := range indexes {
		if excluded[index] != 0 {
			skeleton.pixels[index] = 0
		}
	}
	return skeleton, skeleton.traceChains(skeleton.thin(skeleton.selectSetPixels(indexes)))
}
