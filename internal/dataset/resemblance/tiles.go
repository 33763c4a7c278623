package resemblance

// A local edit, such as a long stroke, can dominate the hash of a whole sheet. It leaves most tiles of that sheet unchanged.

import (
	"math/bits"
	"math/rand/v2"
)

const (
	tileSidePixels = 8
	tilePixelCount = tileSidePixels * tileSidePixels
	tilesPerSide   = sheetSidePixels / tileSidePixels
	tileHashBits   = 16
	// minTileDeviation is the standard deviation of ink, from 0 to 255, below which a tile is blank.
	minTileDeviation = 4
	// An edit keeps at least minKeptTileCount of the original's inked tiles, and a fraction that is lower in a distinctive collection.
	minKeptTileCount                                    = 7
	minKeptTileFraction, minDistinctiveKeptTileFraction = 0.55, 0.4
)

// TileHashes holds a hash of each tile of a sheet, in row-major order. They are built like a simHash.
type TileHashes struct {
	// InkedMask has a bit for each tile that is not blank.
	InkedMask uint64
	Hashes    [tilesPerSide * tilesPerSide]uint16
}

// hashTiles takes a thumbnail of sheetSidePixels, in which each value is the sum of sourcePixelCount pixels.
func hashTiles(sheet []float64, sourcePixelCount int) (tiles TileHashes) {
	signs, minDeviation := rand.NewPCG(projectionSeed, projectionSeed), float64(minTileDeviation*sourcePixelCount)
	for tile := range tiles.Hashes {
		var values [tilePixelCount]float64
		var mean, variance float64
		corner := sheet[(tile/tilesPerSide*sheetSidePixels+tile%tilesPerSide)*tileSidePixels:]
		for index := range values {
			values[index] = corner[index/tileSidePixels*sheetSidePixels+index%tileSidePixels]
			mean += values[index] / tilePixelCount
		}
		signBits := signs.Uint64()
		for index, value := range values {
			variance += (value - mean) * (value - mean) / tilePixelCount
			values[index] = (value - mean) * float64(int(signBits>>index&1)*2-1)
		}
		if variance < minDeviation*minDeviation {
			continue
		}
		tiles.InkedMask |= 1 << tile
		applyHadamardTransform(values[:])
		for bit := range tileHashBits {
			// The odd stride selects rows that vary along both axes.
			if values[bit*13%tilePixelCount] > 0 {
				tiles.Hashes[tile] |= 1 << bit
			}
		}
	}
	return tiles
}

// countCommonTiles returns the number of inked tiles that have one hash in both sheets, or 0 if that is below minCount.
func (t *TileHashes) countCommonTiles(other *TileHashes, minCount int) int {
	remaining := t.InkedMask & other.InkedMask
	count := bits.OnesCount64(remaining)
	for ; remaining != 0 && count >= minCount; remaining &= remaining - 1 {
		if tile := bits.TrailingZeros64(remaining); t.Hashes[tile] != other.Hashes[tile] {
			count--
		}
	}
	if count < minCount {
		return 0
	}
	return count
}

// findLocallyEdited returns the index of the original that keeps the most tiles in signature, or -1. Sketches from one template have
// tiles in common too. So the match must have twice as many as any other sketch, except for its versions in a distinctive collection.
func (c *Collection) findLocallyEdited(signature *Signature, accepted, all []Signature) (originalIndex int) {
	minFraction, maxMatchCount := minKeptTileFraction, 1
	if c.isDistinctive {
		minFraction, maxMatchCount = minDistinctiveKeptTileFraction, maxNeighborCount
	}
	originalIndex, keptCount := -1, minKeptTileCount-1
	for index := range c.originals {
		tiles := &c.originals[index].Tiles
		minCount := max(keptCount+1, int(minFraction*float64(bits.OnesCount64(tiles.InkedMask))))
		if count := tiles.countCommonTiles(&signature.Tiles, minCount); count > 0 {
			originalIndex, keptCount = index, count
		}
	}
	isNeighbor := func(other *Signature) bool {
		return other.Tiles.countCommonTiles(&signature.Tiles, keptCount/2+1) > 0 && *other != *signature
	}
	if originalIndex < 0 || hasMoreNeighbors(accepted, 0, isNeighbor) || hasMoreNeighbors(all, maxMatchCount, isNeighbor) {
		return -1
	}
	return originalIndex
}
