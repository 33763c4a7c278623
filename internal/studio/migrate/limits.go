package migrate

import (
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

const limitsFile = "identity/limits.json"

func init() { registerStep(step{name: "limits", oldFiles: []string{limitsFile}, run: migrateLimits}) }

func migrateLimits(home string, batch *records.Batch) error {
	var stored compute.StoredLimits
	err := readOldFile(home, limitsFile, 2, &stored)
	if stored.Limits != nil {
		compute.LimitsTable.Put(batch, "", stored)
	}
	return err
}
