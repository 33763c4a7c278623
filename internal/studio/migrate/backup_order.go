package migrate

import "github.com/sketchmix/sketchmix/internal/studio/records"

// These files ordered a home and its backups, which a union does not need.
func init() {
	registerStep(step{
		name: "backup order", oldFiles: []string{"identity/backup-history.json", "identity/restored-tokens-1"},
		run: func(string, *records.Batch) error { return nil },
	})
}
