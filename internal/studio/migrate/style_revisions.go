package migrate

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/common/jsonfile"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// A history's file name has its style's name in hexadecimal.
const historyPrefix, historyExtension = "identity/revisions-", ".json"

// oldHistory records which pairs each revision of one style had.
type oldHistory struct {
	Changes []styles.Change `json:"changes"`
	// FileDigests lacks the pairs that only release 178d49d has imported.
	FileDigests map[uint64][2]uint64 `json:"file_digests"`
	// latestPairs holds the photos of the last revision by pair ID.
	latestPairs map[uint64][]string
}

// readOldHistories returns the histories by style. It omits a damaged one, whose revisions then count as having deleted pairs.
func readOldHistories(home string) (map[string]*oldHistory, error) {
	const formatVersion = 2
	names, err := fs.Glob(os.DirFS(home), historyPrefix+"*"+historyExtension)
	histories := map[string]*oldHistory{}
	for _, name := range names {
		styleName, nameErr := hex.DecodeString(strings.TrimSuffix(name[len(historyPrefix):], historyExtension))
		history := &oldHistory{latestPairs: map[uint64][]string{}}
		if err := readOldFile(home, name, formatVersion, history); err != nil && !isDamaged(err) {
			return nil, err
		} else if err != nil || nameErr != nil {
			continue
		}
		for index := range history.Changes {
			change := &history.Changes[index]
			// A restore concatenated two histories, and the first change of the second does not name the pairs that it lacks.
			if styles.ComputeRevision(slices.Collect(maps.Keys(change.Added))) == change.Revision {
				change.Removed = slices.DeleteFunc(slices.Sorted(maps.Keys(history.latestPairs)), func(id uint64) bool { return change.Added[id] != nil })
			}
			maps.Copy(history.latestPairs, change.Added)
			for _, id := range change.Removed {
				delete(history.latestPairs, id)
			}
		}
		histories[string(styleName)] = history
	}
	return histories, err
}

// isDamaged reports whether an error of readOldFile is due to the file's content, so that no later attempt can succeed.
func isDamaged(err error) bool {
	_, isPathError := errors.AsType[*fs.PathError](err)
	return err != nil && !isPathError && !errors.Is(err, jsonfile.ErrNewerFormat)
}

func migrateRevisions(home string, batch *records.Batch) error {
	histories, err := readOldHistories(home)
	for styleName, history := range histories {
		parentKey := ""
		for index, change := range history.Changes {
			change.Style, change.ParentKey, change.Order = styleName, parentKey, int64(index)
			change.PhotoKeys, change.SketchKeys = map[uint64][]uint64{}, map[uint64][]uint64{}
			for id := range change.Added {
				if digests, isKnown := history.FileDigests[id]; isKnown {
					change.PhotoKeys[id], change.SketchKeys[id] = digests[:1], digests[1:]
				}
			}
			parentKey = styles.PutChange(batch, change)
		}
	}
	return err
}
