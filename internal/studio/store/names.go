package store

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unicode"

	"golang.org/x/text/unicode/norm"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// nameIndex holds, by foldName, the mixes that have or have had a name. It is not stored: the first lookup adds the stored records.
type nameIndex struct {
	isComplete atomic.Bool

	mutex   sync.Mutex // guards numbers
	numbers map[string]map[uint64]bool
}

// foldName returns the same text for all names that apiv1.MatchName takes as equal.
func foldName(name string) string {
	return strings.Map(func(character rune) rune {
		lowest := character
		for other := unicode.SimpleFold(character); other != character; other = unicode.SimpleFold(other) {
			lowest = min(lowest, other)
		}
		return lowest
	}, norm.NFC.String(name))
}

func (x *nameIndex) addRecord(record *storepb.MixRecord) {
	if record.GetName() == "" {
		return
	}
	key := foldName(record.GetName())
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.numbers == nil {
		x.numbers = map[string]map[uint64]bool{}
	}
	if x.numbers[key] == nil {
		x.numbers[key] = map[uint64]bool{}
	}
	x.numbers[key][record.GetMix().GetSpec().GetNumber()] = true
}

func (x *nameIndex) listNumbers(name string) []uint64 {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return slices.SortedFunc(maps.Keys(x.numbers[foldName(name)]), func(left, right uint64) int { return cmp.Compare(right, left) })
}

// VisitNamedMixes is VisitMixes for the records whose name matches name, which is not empty.
func (m *Mixes) VisitNamedMixes(name string, visit func(*storepb.MixRecord) error) error {
	if !m.mixNames.isComplete.Load() {
		err := m.VisitMixes(func(record *storepb.MixRecord) error {
			m.mixNames.addRecord(record)
			return nil
		})
		if err != nil {
			return err
		}
		m.mixNames.isComplete.Store(true)
	}
	var localRecords, otherRecords []*storepb.MixRecord
	for _, number := range m.mixNames.listNumbers(name) {
		record, err := m.GetMix(number)
		if err != nil {
			return err
		}
		if _, isMatch := apiv1.MatchName([]string{record.GetName()}, name); isMatch && isLocalNumber(number) {
			localRecords = append(localRecords, record)
		} else if isMatch {
			otherRecords = append(otherRecords, record)
		}
	}
	return interleaveRecords(localRecords, func(visitOther func(*storepb.MixRecord) error) error {
		for _, record := range otherRecords {
			if visitOther(record) != nil {
				break
			}
		}
		return nil
	}, visit)
}
