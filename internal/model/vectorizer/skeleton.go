package vectorizer

import (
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

// listRemovable tells by neighborhood whether a pixel is not an end, and its removal keeps the topology (Yokoi's number is 1).
var listRemovable = sync.OnceValue(func() (isRemovable [256]bool) {
	for neighborhood := range isRemovable {
		clearBits := ^uint8(neighborhood)
		transitions := clearBits & straightNeighbors &^ (bits.RotateLeft8(clearBits, -1) & bits.RotateLeft8(clearBits, -2))
		isRemovable[neighborhood] = bits.OnesCount8(transitions) == 1 && bits.OnesCount8(uint8(neighborhood)) > 1
	}
	return isRemovable
})

// thin removes the border pixels of b from each side in turn until lines of one pixel remain. indexes has the pixels that are set,
// and the result those that remain.
func (b bitmap) thin(indexes []int32) []int32 {
	isRemovable, offsets := listRemovable(), b.listNeighborOffsets()
	var candidates []int32
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, side := range [...]int32{offsets[6], offsets[2], offsets[0], offsets[4]} {
			candidates = candidates[:0]
			for _, index := range indexes {
				if b.pixels[index] > b.pixels[index+side] && isRemovable[b.getNeighborhood(index)] {
					candidates = append(candidates, index)
				}
			}
			// Rosenfeld showed that removing all of one side's candidates at once keeps the topology.
			for _, index := range candidates {
				b.pixels[index], hasChanged = 0, true
			}
		}
		indexes = b.selectSetPixels(indexes)
	}
	return indexes
}

func (b bitmap) selectSetPixels(indexes []int32) []int32 {
	return slices.DeleteFunc(indexes, func(index int32) bool { return b.pixels[index] == 0 })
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
