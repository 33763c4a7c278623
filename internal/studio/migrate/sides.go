package migrate

import (
	"io/fs"
	"maps"
	"os"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

func init() { registerStep(step{name: "photo sides", run: migratePhotoSides}) }

// migratePhotoSides declares the side that release 88e3997 last used for each pix2pix layout. It leaves a layout undeclared if its
// styles used both sides, or if only release 178d49d has imported it, which took the darker side as the photos.
func migratePhotoSides(home string, batch *records.Batch) error {
	names, err := fs.Glob(os.DirFS(home), "identity/revisions-*.json")
	usedSides := map[string]map[dataset.Side]bool{}
	for _, name := range names {
		for _, entry := range listImportedEntries(home, name) {
			styleName, side := entry.FindPhotoSide()
			if usedSides[styleName] == nil {
				usedSides[styleName] = map[dataset.Side]bool{}
			}
			usedSides[styleName][side] = true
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

// listImportedEntries returns the pairs with file digests in the latest revision of the history with the given name.
func listImportedEntries(home, name string) (entries []dataset.Entry) {
	const formatVersion = 2
	var history struct {
		Changes []struct {
			Added   map[uint64][]string `json:"added"`
			Removed []uint64            `json:"removed"`
		} `json:"changes"`
		FileDigests map[uint64][2]uint64 `json:"file_digests"`
	}
	if readOldFile(home, name, formatVersion, &history) != nil {
		return nil // The layout then waits for the owner's declaration.
	}
	pathsByID := map[uint64][]string{}
	for _, change := range history.Changes {
		maps.Copy(pathsByID, change.Added)
		for _, id := range change.Removed {
			delete(pathsByID, id)
		}
	}
	for id, digests := range history.FileDigests {
		for _, photoPath := range pathsByID[id] {
			entries = append(entries, dataset.Entry{ID: id, Path: photoPath, FileDigests: digests})
		}
	}
	return entries
}
