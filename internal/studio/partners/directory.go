package partners

import (
	"path/filepath"

	"github.com/sketchmix/sketchmix/internal/pki"
)

// GetDirectory returns the directory of a home's kept styles.
func GetDirectory(home string) string {
	return filepath.Join(pki.GetStateDirectory(home), "kept-styles")
}
