package migrate

import (
	"io/fs"
	"os"
	"strings"

	"github.com/sketchmix/sketchmix/internal/studio/external"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

func init() { registerStep(step{name: "models", run: migrateModels}) }

// migrateModels records the models of a home, also the damaged ones that a restore has set aside. It omits those of a backup, which
// the home may have disabled since.
func migrateModels(home string, batch *records.Batch) error {
	paths, err := fs.Glob(os.DirFS(home), "identity/*.model*")
	for _, path := range paths {
		if name, isModel := external.ParseModelPath(strings.TrimSuffix(path, ".unreadable")); isModel && !isBackup(batch) {
			external.EnabledTable.Put(batch, name, true)
		}
	}
	return err
}
