package credit

// This file counts a sketch of a page once. A page draws it again after each reload, for each file format, and when a slider returns.

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// maxBucketSize makes countedTable hold about the latest 65,000 sketches, and bounds what one sketch rewrites.
const maxBucketSize = 256

// countedTable holds the IDs of the counted page sketches, oldest first, by the first byte of the ID.
var countedTable = records.NewTable[[]uint64]("counted-page-sketches")

type pageSketch struct {
	id, mix uint64
	shares  map[string]float64
}

// AddPageSketch is AddSketches for one sketch, unless an earlier call had the same arguments. photo identifies the photo.
func (r *Reporter) AddPageSketch(mix uint64, shares map[string]float64, seed uint64, photo []byte) {
	parts := map[string]uint64{}
	for label, share := range shares {
		if count := convertShare(share); count > 0 && !strings.HasPrefix(label+"/", r.studio+"/") {
			parts[label] = count
		}
	}
	if len(parts) == 0 {
		return
	}
	digest := sha256.Sum256(fmt.Appendln(nil, mix, parts, seed, sha256.Sum256(photo))) // A map is printed in the order of its keys.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pageSketches = append(r.pageSketches, pageSketch{binary.BigEndian.Uint64(digest[:]), mix, shares})
	lifecycle.SendTrigger(r.saveTrigger)
}

// countPageSketches adds those of sketches that countedTable lacks to it, and to the unsaved increments.
func (r *Reporter) countPageSketches(batch *records.Batch, sketches []pageSketch) {
	for _, sketch := range sketches {
		key := fmt.Sprintf("%02x", sketch.id>>56)
		if ids, _, _ := countedTable.Get(batch, key); !slices.Contains(ids, sketch.id) { // An unreadable record is replaced.
			countedTable.Put(batch, key, append(ids[max(0, len(ids)-maxBucketSize+1):], sketch.id))
			r.AddSketches(sketch.mix, sketch.shares, 1)
		}
	}
}
