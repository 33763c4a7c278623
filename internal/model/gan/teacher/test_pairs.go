package teacher

import (
	"hash/crc32"
	"maps"
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

// testPairCount pairs give the quality verdict a standard error of a few percent.
const testPairCount = 48

// selection reads some of a style's pairs without a copy of them.
type selection struct {
	all     *dataset.Pairs
	Size    int
	indices []int
}

func (s selection) GetCount() int               { return len(s.indices) }
func (s selection) GetPhoto(index int) []uint8  { return s.all.GetPhoto(s.indices[index]) }
func (s selection) GetSketch(index int) []uint8 { return s.all.GetSketch(s.indices[index]) }

// splitPairs returns at most maxCount training pairs, and the pairs of the quality verdict. Each has distinct sketches, because a
// teacher could memorize a repeated one. A small style holds out only some of its test pairs.
func splitPairs(pairs *dataset.Pairs, maxCount int) (trainingPairs selection, testPairs *dataset.Pairs) {
	const heldOutDivisor = 8
	// In the order of the checksums, most held-out pairs stay held out when pairs are added.
	indexByChecksum := map[uint32]int{}
	for index := range pairs.GetCount() {
		indexByChecksum[crc32.ChecksumIEEE(pairs.GetSketch(index))] = index
	}
	var indices []int
	for _, checksum := range slices.Sorted(maps.Keys(indexByChecksum)) {
		indices = append(indices, indexByChecksum[checksum])
	}
	heldOutCount := min(testPairCount, max(0, (len(indices)-dataset.MinPairCount)/heldOutDivisor, len(indices)-maxCount))
	return selection{pairs, pairs.Size, indices[heldOutCount:min(len(indices), heldOutCount+maxCount)]},
		pairs.SelectPairs(indices[:min(len(indices), testPairCount)])
}
