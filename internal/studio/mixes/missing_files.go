package mixes

import "github.com/sketchmix/sketchmix/internal/atomicfile"

// ListMissingFiles returns the paths of the lost identity files whose entries r still has in memory.
func (r *Runner) ListMissingFiles() []string {
	r.mutex.Lock()
	isExpectedByPath := map[string]bool{
		r.getDeletionsPath(): len(r.deletions.Mixes) > 0,
		r.getOwnStylesPath(): len(r.ownStyles.Mixes)+len(r.ownStyles.Requests) > 0,
	}
	r.mutex.Unlock()
	return atomicfile.ListMissingFiles(isExpectedByPath)
}
