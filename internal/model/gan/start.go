package gan

import (
	"hash/crc32"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model/gan/groups"
)

// A training that continues from another base is several times shorter, and cannot learn new marks or patterns. The verdict misses
// many such losses, so this file decides from the pairs whether to shorten it. journal/shortened-trainings.md has the measurements.

// minKnownShare of a style's sketches must have been in its last full training, or an update is a full training too.
const minKnownShare = 0.75

// sketchChecksums identifies the sketches of a training by their sorted CRC-32 checksums.
type sketchChecksums struct {
	All []uint32 `json:"all"`
	// OneHand holds those of groups.SelectOneHand. A few added pairs can make another group the largest.
	OneHand []uint32 `json:"one_hand"`
}

func computeSketchChecksums(pairs *dataset.Pairs) sketchChecksums {
	listChecksums := func(selected *dataset.Pairs) (checksums []uint32) {
		for index := range selected.GetCount() {
			checksums = append(checksums, crc32.ChecksumIEEE(selected.GetSketch(index)))
		}
		slices.Sort(checksums)
		return slices.Compact(checksums)
	}
	return sketchChecksums{All: listChecksums(pairs), OneHand: listChecksums(groups.SelectOneHand(pairs))}
}

// isMostlyIn reports whether trained has minKnownShare of each list of c.
func (c sketchChecksums) isMostlyIn(trained sketchChecksums) bool {
	hasKnownShare := func(checksums, known []uint32) bool {
		knownCount := 0
		for _, checksum := range checksums {
			if _, isKnown := slices.BinarySearch(known, checksum); isKnown {
				knownCount++
			}
		}
		return float64(knownCount) >= minKnownShare*float64(len(checksums))
	}
	return hasKnownShare(c.All, trained.All) && hasKnownShare(c.OneHand, trained.OneHand)
}

// startingBase is the base from which every stage continues: the style's previous one if isUpdate is set, and otherwise that of
// its parent. Both fields are zero for a full training.
type startingBase struct {
	start    *base
	isUpdate bool
}

// selectStart ignores an unreadable base, because a base only saves time. sketches identifies the style's present sketches.
func (c *Config) selectStart(task *apiv1.PretrainTask, sketches sketchChecksums) (selected startingBase) {
	if previous, err := c.decodeBase(task.GetPreviousBase()); err == nil && sketches.isMostlyIn(previous.FirstSketches) {
		selected = startingBase{previous, true}
	} else if parent, err := c.decodeBase(task.GetParentBase()); err == nil && !c.isColor() {
		selected.start = parent
	}
	if selected.start != nil {
		selected.start.samples = nil // With the task's bases, they are a tenth of the training's memory.
	}
	return selected
}

// mayBeWorseThanFull reports whether result, which continued from s, has a problem that a full training may not have. The update
// of a poor base is not repeated, because nearly the same pairs have already given a poor result.
func (s startingBase) mayBeWorseThanFull(result *baseHeader) bool {
	return s.start != nil && result.describeSharedProblem() != "" && (!s.isUpdate || s.start.describeSharedProblem() == "")
}
