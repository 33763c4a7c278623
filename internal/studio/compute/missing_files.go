package compute

import (
	"maps"
	"slices"

	"github.com/sketchmix/sketchmix/internal/studio/external"
)

// ListMissingFiles returns the paths of the lost files of enabled models.
func (e *Engine) ListMissingFiles() (paths []string) {
	enabled, _ := external.EnabledTable.List(e.config.Records) // An undecodable record names no model.
	for _, name := range slices.Sorted(maps.Keys(enabled)) {
		missingPaths := external.ListMissingModelFiles(e.config.Home, name)
		if !external.EnabledTable.IsDeleted(e.config.Records, name) { // DisableModel deletes the record before the file.
			paths = append(paths, missingPaths...)
		}
	}
	return paths
}
