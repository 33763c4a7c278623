package migrate

import (
	"io/fs"
	"os"
	"strings"

	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/external"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/workerport"
)

const limitsFile = "identity/limits.json"

func migrateLimits(home string, batch *records.Batch) error {
	var stored compute.StoredLimits
	err := readOldFile(home, limitsFile, 2, &stored)
	if stored.Limits != nil {
		compute.LimitsTable.Put(batch, "", stored)
	}
	return err
}

const workersFile = "identity/workers.json"

func migrateWorkers(home string, batch *records.Batch) error {
	var old struct {
		Workers []workerport.Worker `json:"workers"`
	}
	err := readOldFile(home, workersFile, 2, &old)
	if credentials, credentialsErr := pki.ReadCertificates(home); credentialsErr == nil {
		for _, worker := range old.Workers {
			worker.StudioKeyFingerprint = credentials.GetIdentity().KeyFingerprint
			workerport.PutWorker(batch, worker)
		}
	}
	return err
}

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
