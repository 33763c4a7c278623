package records

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"
)

// Table declares a named set of values by key. It holds no state, so a package declares it as a variable. Keys are UTF-8.
type Table[T any] struct {
	name             string
	encode           func(T) ([]byte, error)
	decode           func([]byte) (T, error)
	getVersion       func(T) uint64
	hasFinalDeletion bool
}

// NewTable declares a table whose values are encoded by encoding/json.
func NewTable[T any](name string) Table[T] {
	return Table[T]{
		name:   name,
		encode: func(value T) ([]byte, error) { return json.Marshal(value) },
		decode: func(encoded []byte) (value T, err error) {
			err = json.Unmarshal(encoded, &value)
			return value, err
		},
	}
}

// NewMessageTable declares a table of protobuf messages. They are stored in the wire format, which keeps unknown fields.
func NewMessageTable[T proto.Message](name string) Table[T] {
	return Table[T]{name: name, encode: encodeMessage[T], decode: decodeMessage[T]}
}

func encodeMessage[T proto.Message](message T) ([]byte, error) {
	wire, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		return nil, err
	}
	return json.Marshal(wire)
}

func decodeMessage[T proto.Message](encoded []byte) (message T, err error) {
	var wire []byte
	if err := json.Unmarshal(encoded, &wire); err != nil {
		return message, err
	}
	message, _ = message.ProtoReflect().New().Interface().(T)
	return message, proto.Unmarshal(wire, message)
}

// WithFinalDeletion returns a table in which a deleted key never returns, neither by Put nor by a merge. Its keys must be
// permanent IDs.
func (t Table[T]) WithFinalDeletion() Table[T] {
	t.hasFinalDeletion = true
	return t
}

// WithVersion returns a table whose values never go back: a Put or a merge keeps the value with the highest getVersion.
func (t Table[T]) WithVersion(getVersion func(T) uint64) Table[T] {
	t.getVersion = getVersion
	return t
}

// GetName returns the Record.Table of the table's records.
func (t Table[T]) GetName() string { return t.name }

// Get returns the value of key, which belongs to the caller, or the zero value if there is none.
func (t Table[T]) Get(reader Reader, key string) (value T, exists bool, err error) {
	record := reader.getRecord(t.name, key)
	if record.isTombstone() {
		return value, false, nil
	}
	value, err = t.decodeRecord(record)
	return value, err == nil, err
}

// List returns all values by key.
func (t Table[T]) List(reader Reader) (values map[string]T, err error) {
	values = map[string]T{}
	for key, record := range reader.copyTable(t.name) {
		if record.isTombstone() {
			continue
		}
		if values[key], err = t.decodeRecord(record); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// ListInWriteOrder returns all values by ascending version.
func (t Table[T]) ListInWriteOrder(reader Reader) (values []T, err error) {
	records := slices.DeleteFunc(slices.Collect(maps.Values(reader.copyTable(t.name))), Record.isTombstone)
	slices.SortFunc(records, func(first, second Record) int {
		return cmp.Or(cmp.Compare(first.Version, second.Version), cmp.Compare(first.Key, second.Key))
	})
	values = make([]T, len(records))
	for i := 0; i < len(records) && err == nil; i++ {
		values[i], err = t.decodeRecord(records[i])
	}
	return values, err
}

// CountKeys returns the number of values and tombstones.
func (t Table[T]) CountKeys(reader Reader) int { return len(reader.copyTable(t.name)) }

// IsUnknown reports whether key has neither a value nor a tombstone.
func (t Table[T]) IsUnknown(reader Reader, key string) bool {
	return reader.getRecord(t.name, key).Table == ""
}

// IsDeleted reports whether key has a tombstone.
func (t Table[T]) IsDeleted(reader Reader, key string) bool {
	record := reader.getRecord(t.name, key)
	return record.isTombstone() && record.Version > 0
}

func (t Table[T]) decodeRecord(record Record) (T, error) {
	value, err := t.decode(record.Value)
	if err != nil {
		err = fmt.Errorf("decode record %q of table %s: %w", record.Key, t.name, err)
	}
	return value, err
}

// Put sets the value of key. An equal value is also a write, and so wins a merge against another home's earlier one.
func (t Table[T]) Put(batch *Batch, key string, value T) {
	encoded, err := t.encode(value)
	if err == nil && !utf8.ValidString(key) {
		err = errors.New("the key is not UTF-8")
	}
	if err != nil {
		batch.err = fmt.Errorf("encode record %q of table %s: %w", key, t.name, err)
		return
	}
	version := batch.getNextVersion(batch.getRecord(t.name, key))
	if t.getVersion != nil {
		version = t.getVersion(value)
	}
	batch.Merge(Record{Table: t.name, Key: key, Version: version, Value: encoded})
}

// PutIfChanged is Put, but writes nothing if key has an equal value.
func (t Table[T]) PutIfChanged(batch *Batch, key string, value T) {
	if encoded, err := t.encode(value); err != nil || !bytes.Equal(encoded, batch.getRecord(t.name, key).Value) {
		t.Put(batch, key, value)
	}
}

// Delete writes a tombstone, also for an unknown key, whose value another home may have.
func (t Table[T]) Delete(batch *Batch, key string) {
	version := batch.getNextVersion(batch.getRecord(t.name, key))
	if t.hasFinalDeletion {
		version = finalVersion
	}
	batch.Merge(Record{Table: t.name, Key: key, Version: version})
}
