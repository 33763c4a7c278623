package state

import (
	"errors"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
)

// RosterRecords collects the records of a backup that its roster is derived from.
type RosterRecords kv.Memory

// AddRecord copies the record if the roster needs it.
func (r RosterRecords) AddRecord(recordKey, value []byte) {
	switch recordKey[0] {
	case globalsPrefix, studioPrefix, auditEventPrefix, revocationListPrefix, lastRestorePrefix, styleHolderPrefix,
		heldStylePrefix, committedLogPrefix:
		kv.Memory(r).Set(recordKey, value)
	}
}

// BuildRoster returns the roster at the time of the backup.
func (r RosterRecords) BuildRoster() (*apiv1.Roster, error) {
	if r[string(newKey(globalsPrefix))] == nil {
		return nil, errors.New("the backup holds no state: it comes from a node that had not copied the state yet")
	}
	store := kv.Memory(r)
	machine, err := Load(store)
	if err != nil {
		return nil, err
	}
	roster, err := new(AuditIndex).GetRoster(machine, store)
	if err != nil {
		return nil, err
	}
	return roster, AddStyleHolders(roster, store)
}
