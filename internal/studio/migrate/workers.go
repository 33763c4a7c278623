package migrate

import (
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/workerport"
)

const workersFile = "identity/workers.json"

func init() {
	registerStep(step{name: "workers", oldFiles: []string{workersFile}, run: migrateWorkers})
}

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
