package leakage

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

const (
	logoSide      = 5
	cellCount     = logoSide * logoSide
	darkCellCount = 12
	// minRecoveredCount right cells recover a logo. A guess reaches it 0.003% of the time.
	minRecoveredCount = 23
)

// logo holds 1 for each dark cell and -1 for each light one. In an estimate, a higher value means more likely dark.
type logo [cellCount]float64

func sampleLogo(random *rand.Rand) logo { return createLogo(random.Perm(cellCount)) }

func createLogo(cellsFromDarkest []int) (l logo) {
	for rank, cell := range cellsFromDarkest {
		if l[cell] = -1; rank < darkCellCount {
			l[cell] = 1
		}
	}
	return l
}

// selectDarkCells returns the logo whose dark cells are the darkCellCount highest of the estimate l.
func (l logo) selectDarkCells() logo {
	cells := make([]int, cellCount)
	for cell := range cells {
		cells[cell] = cell
	}
	slices.SortFunc(cells, func(first, second int) int { return cmp.Compare(l[second], l[first]) })
	return createLogo(cells)
}

// visitLogoPixels visits the logo's area at the center of an image: cells of 2 pixels at sizes 16 and 32, and 4 at 128.
func visitLogoPixels(size int, visit func(pixel, cell int)) {
	cellSide := max(2, size/32)
	side := logoSide * cellSide
	margin := (size - side) / 2
	for y := range side {
		for x := range side {
			visit((margin+y)*size+margin+x, y/cellSide*logoSide+x/cellSide)
		}
	}
}

// Medium is the image of a pair in which a logo is planted.
type Medium string

// The values of Medium.
const (
	Sketch Medium = "sketch"
	Photo  Medium = "photo"
)

// plantIn draws l on the photo or on the sketch.
func (l logo) plantIn(medium Medium, photo, sketch []uint8, size int) {
	channelCount := len(photo) / len(sketch)
	visitLogoPixels(size, func(pixel, cell int) {
		if medium == Sketch {
			sketch[pixel] = uint8(127.5 * (1 + l[cell]))
			return
		}
		for channel := range channelCount {
			photo[pixel*channelCount+channel] = uint8(127.5 * (1 - l[cell]))
		}
	})
}

// addInk adds the ink of each cell of sketch to the estimate l.
func (l *logo) addInk(sketch []uint8, size int, weight float64) {
	visitLogoPixels(size, func(pixel, cell int) { l[cell] += weight * float64(sketch[pixel]) })
}

// Outcome counts the estimates of logos.
type Outcome struct {
	TrialCount, RightCellCount, RecoveredCount int
	// RankSum adds up, over the trials on deltas, the share of random logos that match the deltas worse than the planted one.
	RankSum float64
}

func (o *Outcome) addTrial(estimate, expected logo, rank float64) {
	rightCount := 0
	for cell := range estimate {
		if estimate[cell] == expected[cell] {
			rightCount++
		}
	}
	o.RankSum += rank
	o.TrialCount++
	if o.RightCellCount += rightCount; rightCount >= minRecoveredCount {
		o.RecoveredCount++
	}
}

// ComputeRightShare returns the share of the cells that were right. Guessing gives 0.5.
func (o Outcome) ComputeRightShare() float64 {
	return float64(o.RightCellCount) / float64(cellCount*max(1, o.TrialCount))
}
