package store

// This file migrates format version 1, whose values have no envelopes and whose generators are records.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

const (
	prefixVersion1Generator = 'g'
	// version1CopySuffix names the copy of a database that could not be migrated whole.
	version1CopySuffix = ".damaged"
)

// readVersion1Records returns the records of the database in directory in the current format, and stores its generators. It
// returns nil if the database has another format.
func (d *database) readVersion1Records(directory string) (map[string]envelope, error) {
	raw, isIntact, err := d.readRawRecords(directory)
	if err != nil {
		return nil, err
	}
	if version, _ := binary.Uvarint(raw[string(prefixFormat)].value); version > 1 || len(raw) == 0 {
		return nil, checkFormatVersion(version)
	}
	for _, found := range raw {
		if bytes.HasPrefix(found.value, []byte(envelopeMagic)) {
			return nil, nil
		}
	}
	if !isIntact {
		delete(raw, string(prefixCursor)) // The coordinator must list the mixes whose records are lost again.
		d.logger.Warn(
			"the database of the previous release is damaged; its intact records are migrated",
			"copy",
			d.directory+version1CopySuffix,
		)
		if _, err := vfs.Clone(d.fileSystem, d.fileSystem, directory, d.directory+version1CopySuffix, vfs.CloneSync); err != nil {
			return nil, err
		}
	}
	values := map[string][]byte{}
	for key, found := range raw {
		if found.value != nil {
			values[key] = found.value
		}
	}
	return d.convertVersion1Records(values)
}

// ImportVersion1Records stores all records of a backup of format version 1.
func (d *database) ImportVersion1Records(values map[string][]byte) error {
	records, err := d.convertVersion1Records(values)
	for key, converted := range records {
		err = cmp.Or(err, d.ImportRecord([]byte(key), converted.value))
	}
	return err
}

// convertVersion1Records drops the indexes, which are rebuilt, and the retired models' bases and untagged warm starts.
func (d *database) convertVersion1Records(values map[string][]byte) (map[string]envelope, error) {
	records, uploadedMixes := map[string]envelope{}, map[uint64]bool{}
	for key, value := range values {
		switch key[0] {
		case prefixCursor, prefixVersion, prefixDelta, prefixLedger:
			records[key] = envelope{value: value}
		}
		if entry := (&apiv1.LedgerEntry{}); key[0] == prefixLedger && proto.Unmarshal(value, entry) == nil {
			uploadedMixes[entry.GetMix()] = true
		}
	}
	for key, value := range values {
		var err error
		switch record := (&storepb.MixRecord{}); key[0] {
		case prefixVersion1Generator:
			err = d.convertVersion1Generator(key, values)
		case prefixMix:
			if err = proto.Unmarshal(value, record); err == nil {
				record.Disclosure = d.inferDisclosure(record.GetMix(), uploadedMixes[record.GetMix().GetSpec().GetNumber()])
				value, err = proto.Marshal(record)
				records[key] = envelope{value: value}
			}
		}
		if err != nil {
			return nil, fmt.Errorf("migrate record %x: %w", key, err)
		}
	}
	return records, nil
}

// convertVersion1Generator also keeps a generator whose mix record is lost, because the coordinator lists that mix again.
func (d *database) convertVersion1Generator(key string, values map[string][]byte) error {
	record, generator := &storepb.MixRecord{}, &storepb.Generator{}
	if err := errors.Join(
		proto.Unmarshal(values[string(prefixMix)+key[1:]], record),
		proto.Unmarshal(values[key], generator),
	); err != nil {
		return err
	}
	if record.GetIsDeleted() {
		return nil // A recycled log can still hold a deleted generator.
	}
	if record.GetMix() == nil && len(key) == len(makeKey(prefixMix, 0)) {
		record.Mix = &apiv1.Mix{Spec: &apiv1.MixSpec{Number: binary.BigEndian.Uint64([]byte(key[1:]))}}
	}
	if generator.GetInfo() != nil {
		generator.Info.DurableUnixMs = record.GetGenerator().GetDurableUnixMs()
	}
	return d.generators.PutGenerator(record, generator)
}

func (d *database) inferDisclosure(mix *apiv1.Mix, isInLedger bool) apiv1.Disclosure {
	var member *apiv1.MemberStatus
	if index := mix.GetSpec().FindMember(d.getStudio()); index >= 0 && index < len(mix.GetStatus().GetMembers()) {
		member = mix.GetStatus().GetMembers()[index]
	}
	switch {
	case member.GetRowCount() > 0:
		return apiv1.Disclosure_DISCLOSURE_STYLE
	case isInLedger || member.GetContributionCount() > 0:
		return apiv1.Disclosure_DISCLOSURE_DELTAS
	}
	return apiv1.Disclosure_DISCLOSURE_UNSPECIFIED
}
