package state

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
)

// Globals.format_version identifies the key layout below and the records of statepb. It equals the feature level.
const (
	minFormatVersion = 1
	maxFormatVersion = apiv1.MaxFeatureLevel
)

// Key prefixes. Numbers are 8 bytes, big-endian, and names end with a zero byte.
const (
	globalsPrefix       = 'g' // → Globals
	auditEventPrefix    = 'a' // number → AuditEvent; kept forever
	modelPrefix         = 'o' // name → Model that was registered at feature level 1
	studioPrefix        = 's' // studio → StudioRecord
	livePrefix          = 'l' // mix → MixRecord of a mix that has not ended
	endedPrefix         = 'm' // mix → MixRecord of an ended mix
	mixIDPrefix         = 'i' // requester, mix ID → mix; kept forever, so that an ID is never used twice
	membershipPrefix    = 'b' // studio, mix → marker
	deltaPrefix         = 'd' // mix, member index → payload of the open round
	receiptPrefix       = 'r' // mix, round → Receipt
	versionPrefix       = 'v' // mix, version → Version
	checkpointPrefix    = 'c' // mix → Checkpoint
	weightExpiryPrefix  = 'w' // logical end time, mix → marker
	receiptExpiryPrefix = 'x' // logical end time, mix → marker

	// Feature level 2.
	revocationListPrefix = 'k' // → RevocationList
	lastRestorePrefix    = 'R' // → StartEpoch that identifies the cluster; a restore writes it at any level
	level2ModelPrefix    = 'O' // name → Model
	headPrefix           = 'h' // mix, member index → payload of the sealed head
	residualPrefix       = 'e' // mix → the part of the means that no update has carried yet
	profilePrefix        = 'p' // studio → StudioProfile
	styleHolderPrefix    = 'y' // studio, requester that has received one of its heads → marker

	// Feature level 3.
	modelPiecePrefix = 'P' // digest, index → data of a ModelPiece

	// Feature level 4.
	committedLogPrefix = 'D' // studio → CommittedLog; kept after a removal
	heldStylePrefix    = 'Y' // studio, holder, style → mix
	depositListPrefix  = 'L' // studio → DepositList
	agentReportPrefix  = 'A' // studio → AgentReport of its present key
	creditPrefix       = 'C' // owner, day, style, partner → Credit without names
	depositSweepPrefix = 'G' // → the key from which the parts of ended deposits are still to be deleted
	depositPrefix      = 'T' // studio, digest, part → delta or sealed head; or studio, key set, part, requester → DepositKey

	// Feature level 5.
	lostMixPrefix       = 'M' // owner, requester, mix, and a reuse's mix → ReportedDelivery
	lostMixExpiryPrefix = 'N' // logical time of the report, key with lostMixPrefix → marker
)

// marker is the value of an index key.
var marker = []byte{1}

type key []byte

func newKey(prefix byte, numbers ...uint64) key {
	built := append(make(key, 0, 1+8*len(numbers)), prefix)
	for _, number := range numbers {
		built = built.addNumber(number)
	}
	return built
}

func (k key) addNumber(number uint64) key { return binary.BigEndian.AppendUint64(k, number) }

func (k key) addName(name string) key { return append(append(k, name...), 0) }

// getUpperBound returns the smallest key above all keys that begin with k.
func (k key) getUpperBound() key {
	length := len(k)
	for k[length-1] == 0xff {
		length--
	}
	return append(k[:length-1:length-1], k[length-1]+1)
}

func parseLastNumber(encoded []byte) uint64 { return binary.BigEndian.Uint64(encoded[len(encoded)-8:]) }

type recordPointer[Record any] interface {
	*Record
	proto.Message
}

func decodeRecord[Record any, Pointer recordPointer[Record]](recordKey, value []byte) (Pointer, error) {
	record := Pointer(new(Record))
	if err := proto.Unmarshal(value, record); err != nil {
		return nil, fmt.Errorf("decode the record at key %q: %w", recordKey, err)
	}
	return record, nil
}

// readRecord returns nil if recordKey is absent.
func readRecord[Record any, Pointer recordPointer[Record]](store kv.Reader, recordKey key) (Pointer, error) {
	value, err := store.Get(recordKey)
	if value == nil || err != nil {
		return nil, err
	}
	return decodeRecord[Record, Pointer](recordKey, value)
}

// readRecords returns all records whose keys begin with prefix, in key order.
func readRecords[Record any, Pointer recordPointer[Record]](store kv.Reader, prefix key) ([]Pointer, error) {
	var records []Pointer
	var decodeErr error
	err := store.Scan(prefix, prefix.getUpperBound(), func(recordKey, value []byte) bool {
		var record Pointer
		record, decodeErr = decodeRecord[Record, Pointer](recordKey, value)
		records = append(records, record)
		return decodeErr == nil
	})
	if decodeErr != nil {
		return nil, decodeErr
	}
	return records, err
}

// readLastNumbers returns the number that ends each of the first limit keys in [lower, upper).
func readLastNumbers(store kv.Reader, lower, upper key, limit int) ([]uint64, error) {
	var numbers []uint64
	err := store.Scan(lower, upper, func(scannedKey, _ []byte) bool {
		numbers = append(numbers, parseLastNumber(scannedKey))
		return len(numbers) < limit
	})
	return numbers, err
}
