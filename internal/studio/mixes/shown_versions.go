package mixes

// This file keeps the versions that the agent has shown outside the state directory, so that an older copy of that directory shows no
// older one. The log is also outside the identity directory, which a backup would return to an older state.

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// An entry has the mix's number and seed, the version, and the CRC-32 of those 20 bytes, all big-endian.
const versionEntryBytes, versionChecksumOffset = 24, 20

// mixKey includes the seed, because a restored coordinator can reuse a number.
type mixKey struct{ number, seed uint64 }

func getMixKey(spec *apiv1.MixSpec) mixKey {
	var seed [8]byte // MixSpec.GetSeed panics if a stored hash is shorter.
	copy(seed[:], spec.GetGenesisHash())
	return mixKey{spec.GetNumber(), binary.BigEndian.Uint64(seed[:])}
}

// getVersionLogPath ends with the format version.
func getVersionLogPath(home string) string { return filepath.Join(home, "shown-versions-1") }

func encodeVersions(versions map[mixKey]uint32) (encoded []byte) {
	for key, version := range versions {
		entry := binary.BigEndian.AppendUint64(nil, key.number)
		entry = binary.BigEndian.AppendUint64(entry, key.seed)
		entry = binary.BigEndian.AppendUint32(entry, version)
		encoded = append(encoded, binary.BigEndian.AppendUint32(entry, crc32.ChecksumIEEE(entry))...)
	}
	return encoded
}

func compactVersionLog(home string) (map[mixKey]uint32, error) {
	return compactLog(getVersionLogPath(home))
}

// compactLog returns the highest value of each mix. It rewrites the log without the superseded, damaged and truncated entries.
// After damage it also omits the entry with the zero key, which marks a log as complete.
func compactLog(path string) (map[mixKey]uint32, error) {
	encoded, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	versions, isDamaged := map[mixKey]uint32{}, false
	for entry := range slices.Chunk(encoded, versionEntryBytes) {
		if len(entry) == versionEntryBytes &&
			crc32.ChecksumIEEE(entry[:versionChecksumOffset]) == binary.BigEndian.Uint32(entry[versionChecksumOffset:]) {
			key := mixKey{binary.BigEndian.Uint64(entry), binary.BigEndian.Uint64(entry[8:])}
			versions[key] = max(versions[key], binary.BigEndian.Uint32(entry[16:]))
		} else {
			isDamaged = true
		}
	}
	if isDamaged {
		delete(versions, mixKey{})
	}
	if err == nil && len(encoded) == len(versions)*versionEntryBytes {
		return versions, nil
	}
	return versions, atomicfile.WriteFile(path, encodeVersions(versions))
}

// appendVersionLog returns once versions are durable.
func appendVersionLog(home string, versions map[mixKey]uint32) error {
	if len(versions) == 0 {
		return nil
	}
	file, err := os.OpenFile(getVersionLogPath(home), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(encodeVersions(versions))
	return errors.Join(err, file.Sync(), file.Close())
}

// reconcileVersionLog raises each live record to its logged version, which then is its high-water mark. It also finds the versions
// that an earlier process stored without showing them, because this one may show them.
func (r *Runner) reconcileVersionLog() error {
	versions, err := compactVersionLog(r.config.Home)
	if err != nil {
		return err
	}
	return r.store.VisitMixes(func(record *storepb.MixRecord) error {
		key, status := getMixKey(record.GetMix().GetSpec()), record.GetMix().GetStatus()
		if status.GetVersion() > versions[key] {
			r.unloggedVersions[key] = status.GetVersion()
		} else if status.GetVersion() < versions[key] && !status.GetState().IsFinal() {
			status.Version = versions[key]
			return r.store.PutMix(record)
		}
		return nil
	})
}
