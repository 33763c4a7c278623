package migrate

import (
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// migratePhotoSides declares the side that release 88e3997 last used for each pix2pix layout. It leaves a layout undeclared if its
// styles used both sides, or if only release 178d49d has imported it, which took the darker side as the photos.
func migratePhotoSides(home string, batch *records.Batch) error {
	histories, err := readOldHistories(home)
	usedSides := map[string]map[pairfiles.Side]bool{}
	for _, history := range histories {
		for id, digests := range history.FileDigests {
			for _, photoPath := range history.latestPairs[id] {
				styleName, side := pairfiles.Entry{Path: photoPath, FileDigests: digests}.FindPhotoSide()
				if usedSides[styleName] == nil {
					usedSides[styleName] = map[pairfiles.Side]bool{}
				}
				usedSides[styleName][side] = true
			}
		}
	}
	for styleName, sides := range usedSides {
		for side := range sides {
			if len(sides) == 1 && side != "" {
				styles.PhotoSides.Put(batch, styleName, side)
			}
		}
	}
	return err
}
