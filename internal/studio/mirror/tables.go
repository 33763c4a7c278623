package mirror

// This file has the collections of records.

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/sketchmix/sketchmix/internal/studio/external"
	"github.com/sketchmix/sketchmix/internal/studio/mirror/mirrorpb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/workspace"
)

// tableRecords has the records of all tables but the summaries, which each home derives from its mixes. A key is a table's name, a
// zero byte and a record's key.
type tableRecords struct{ tables *records.Store }

func formatRecordKey(record records.Record) string { return record.Table + "\x00" + record.Key }

func isReplicatedRecord(record records.Record) bool {
	return record.Table != "" && record.Table != store.SummaryTable.GetName()
}

// listChangedItems returns the items of writes, and the files that they list.
func listChangedItems(writes []records.Record) (items []itemKey) {
	for _, record := range writes {
		if isReplicatedRecord(record) {
			items = append(items, itemKey{tableCollection, formatRecordKey(record)})
		}
		if name, isFile := workspace.GetListedName(record); isFile {
			items = append(items, itemKey{workspaceCollection, name})
		} else if record.Table == external.EnabledTable.GetName() {
			items = append(items, itemKey{identityCollection, external.FormatModelFileName(record.Key)})
		}
	}
	return items
}

func formatRecordVersion(record records.Record) []byte {
	if !isReplicatedRecord(record) {
		return nil
	}
	return append(fmt.Append(nil, record.Version, " "), record.Value...)
}

func (t tableRecords) findRecord(key string) records.Record {
	table, key, _ := strings.Cut(key, "\x00")
	return records.FindRecord(t.tables, table, key)
}

func (t tableRecords) visitVersions(visit func(key string, version []byte)) error {
	for _, record := range t.tables.ListRecords() {
		visit(formatRecordKey(record), formatRecordVersion(record))
	}
	return nil
}

func (t tableRecords) readVersion(key string) ([]byte, error) {
	return formatRecordVersion(t.findRecord(key)), nil
}

func (t tableRecords) readValue(key string) ([]byte, error) {
	if record := t.findRecord(key); isReplicatedRecord(record) {
		return json.Marshal(record)
	}
	return nil, nil
}

func decodeRecords(items []*mirrorpb.Item) (decoded []records.Record, err error) {
	for _, item := range items {
		var record records.Record
		if item.Value == nil {
			continue
		} else if err := json.Unmarshal(item.GetValue(), &record); err != nil {
			return nil, err
		}
		decoded = append(decoded, record)
	}
	return decoded, nil
}

// writeValues merges, because the agent's records supersede the follower's once it has merged those.
func (t tableRecords) writeValues(items []*mirrorpb.Item) error {
	decoded, err := decodeRecords(items)
	return t.tables.Update(func(batch *records.Batch) error {
		batch.Merge(decoded...)
		return err
	})
}

// storeValues has the records of the mixes, or the store's other replicated keys.
type storeValues struct {
	store    *store.Store
	hasMixes bool
}

func selectStoreCollection(key string) int {
	if _, isMix := store.ParseMixKey(key); isMix {
		return mixCollection
	}
	return stateCollection
}

func (s storeValues) visitVersions(visit func(key string, version []byte)) error {
	return s.store.VisitReplicatedValues(s.hasMixes, visit)
}

func (s storeValues) readVersion(key string) ([]byte, error) { return s.readValue(key) }

func (s storeValues) readValue(key string) ([]byte, error) { return s.store.GetReplicatedValue(key) }

func (s storeValues) writeValues(items []*mirrorpb.Item) error {
	for _, item := range items {
		if err := s.store.PutReplicatedValue(string(item.GetKey()), item.GetValue()); err != nil {
			return err
		}
	}
	return nil
}
