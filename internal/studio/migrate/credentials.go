package migrate

import (
	"slices"

	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/workerport"
)

var credentialTableNames = []string{account.TokenTable.GetName(), account.SessionTable.GetName(), workerport.WorkerTable.GetName()}

// MayBeRevoked reports whether record is a token, a session or a worker from an earlier release's backup, of which home has no
// record. Those releases revoked one without a tombstone.
func MayBeRevoked(record records.Record, home records.Reader) bool {
	return record.Version < homeBaseVersion && slices.Contains(credentialTableNames, record.Table) &&
		records.FindRecord(home, record.Table, record.Key).Table == ""
}
