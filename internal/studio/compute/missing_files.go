package compute

import (
	"github.com/sketchmix/sketchmix/internal/studio/external"
)

// ListMissingFiles returns the paths of the lost identity files whose workers or models e still has in memory.
func (e *Engine) ListMissingFiles() (paths []string) {
	for _, trainer := range e.listExternalTrainers() {
		name := trainer.DescribeModel().GetManifest().GetName()
		if len(external.ListMissingModelFiles(e.config.Home, name)) == 0 {
			continue
		}
		// DisableModel removes the file before the entry. The first check needs no modelMutex, which a download may hold.
		e.modelMutex.Lock()
		if e.findEntry(name).external != nil {
			paths = append(paths, external.ListMissingModelFiles(e.config.Home, name)...)
		}
		e.modelMutex.Unlock()
	}
	return paths
}
