package migrate

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

const (
	endLogFile      = "ended-mixes-1"
	versionLogFile  = "shown-versions-1"
	deletionsFile   = "identity/deleted-mixes.json"
	ownStylesFile   = "identity/own-styles.json"
	localMixPattern = "identity/local-mix-*.json"
)

func migrateOwnStyles(home string, batch *records.Batch) error {
	var old struct {
		Mixes, Requests map[string][]*apiv1.StudioWeight
	}
	err := readOldFile(home, ownStylesFile, 2, &old)
	for id, styles := range old.Mixes {
		mixes.OwnStylesByIDTable.Put(batch, id, styles)
	}
	for key, styles := range old.Requests {
		mixes.OwnStylesByRequestTable.Put(batch, key, styles)
	}
	return err
}

// migrateLocalMixes skips a damaged file, which is only a copy of a stored record.
func migrateLocalMixes(home string, batch *records.Batch) error {
	names, err := fs.Glob(os.DirFS(home), localMixPattern)
	for _, name := range names {
		var old struct{ Record []byte }
		record := &storepb.MixRecord{}
		if readOldFile(home, name, 1, &old) == nil && proto.Unmarshal(old.Record, record) == nil &&
			len(record.GetMix().GetStatus().GetMembers()) == 1 {
			spec := record.GetMix().GetSpec()
			store.SummaryTable.Put(batch, store.FormatSummaryKey(spec.GetNumber(), spec.GetGenesisHash()), record)
		}
	}
	return err
}

// logKey has a mix's number and its seed, which is the first 8 bytes of its genesis hash.
type logKey struct{ number, seed uint64 }

func (k logKey) formatSummaryKey() string {
	return store.FormatSummaryKey(k.number, binary.BigEndian.AppendUint64(nil, k.seed))
}

// readLog returns the highest value of each key among the intact entries. An entry has the key, 4 bytes of value, and the CRC-32
// of both, all big-endian.
func readLog(path string) (map[logKey]uint32, error) {
	const entryBytes, checksumOffset = 24, 20
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	values := map[logKey]uint32{}
	for entry := range slices.Chunk(encoded, entryBytes) {
		if len(entry) == entryBytes && crc32.ChecksumIEEE(entry[:checksumOffset]) == binary.BigEndian.Uint32(entry[checksumOffset:]) {
			key := logKey{binary.BigEndian.Uint64(entry), binary.BigEndian.Uint64(entry[8:])}
			values[key] = max(values[key], binary.BigEndian.Uint32(entry[16:]))
		}
	}
	return values, err
}

// decodeEndLog inverts the layout of endLogFile, which has these values under variations of a mix's seed:
//
//	seed             the final state, or 1 or 2 for a mix that failed at the studio's removal
//	^seed            the disclosure times 2^24, plus bit i for each dropped member i
//	seed + 1, + 2    the version and the number of refused rounds
//	seed + 3 + i     the contributions of member i
func decodeEndLog(values map[logKey]uint32) map[string]mixes.MigratedFacts {
	const disclosureShift, maxCountOffset = 24, 3 + 24
	factsByKey := map[string]mixes.MigratedFacts{}
	for key, value := range values {
		isCount := false
		for offset := range uint64(maxCountOffset) {
			isCount = isCount || values[logKey{key.number, key.seed - 1 - offset}] != 0
		}
		if isCount || key.number == 0 {
			continue
		}
		// A second entry without a disclosure looks like a first one. Its facts get a seed that no mix has.
		if value>>disclosureShift != 0 {
			key.seed = ^key.seed
		}
		getValue := func(seed uint64) uint32 { return values[logKey{key.number, seed}] }
		facts := mixes.MigratedFacts{
			Disclosure: apiv1.Disclosure(getValue(^key.seed) >> disclosureShift), DroppedMembers: getValue(^key.seed) % (1 << disclosureShift),
			Version: getValue(key.seed + 1), RefusedRoundCount: getValue(key.seed + 2), ContributionCounts: map[int]uint32{},
		}
		if state := apiv1.MixState(values[key]); state.IsFinal() {
			facts.State = state
		} else if values[key] == 2 {
			facts.State = apiv1.MixState_MIX_STATE_FAILED
		}
		for index := range disclosureShift {
			if count := getValue(key.seed + 3 + uint64(index)); count > 0 {
				facts.ContributionCounts[index] = count
			}
		}
		factsByKey[key.formatSummaryKey()] = facts
	}
	return factsByKey
}

func migrateMixFacts(home string, batch *records.Batch) error {
	var deletions struct {
		Mixes         []uint64          `json:"mixes"`
		GenesisHashes map[uint64][]byte `json:"genesis_hashes"`
	}
	ends, endsErr := readLog(filepath.Join(home, endLogFile))
	versions, versionsErr := readLog(filepath.Join(home, versionLogFile))
	if err := errors.Join(endsErr, versionsErr, readOldFile(home, deletionsFile, 2, &deletions)); err != nil {
		return err
	}
	factsByKey := decodeEndLog(ends)
	for key, version := range versions {
		facts := factsByKey[key.formatSummaryKey()]
		facts.Version = max(facts.Version, version)
		factsByKey[key.formatSummaryKey()] = facts
	}
	for _, number := range deletions.Mixes {
		key := store.FormatSummaryKey(number, deletions.GenesisHashes[number])
		facts := factsByKey[key]
		facts.IsDeleted = true
		factsByKey[key] = facts
	}
	// Of an old home and an old backup, the one that knows more of a mix is the later one.
	table := mixes.MigratedFactTable.WithVersion(func(facts mixes.MigratedFacts) (version uint64) {
		for _, isKnown := range []bool{facts.IsDeleted, facts.State.IsFinal()} {
			if version <<= 1; isKnown {
				version++
			}
		}
		return version<<40 | uint64(facts.Disclosure)<<32 | uint64(facts.Version)
	})
	for key, facts := range factsByKey {
		table.Put(batch, key, facts)
	}
	return nil
}
