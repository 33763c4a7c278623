// Package rosterdelta transfers a roster as its difference from one that the receiver holds. A roster consists of items: its studios,
// their histories without the holders, and each style holder and held style. A digest of the items identifies the base and verifies
// the result, so a delta never yields another roster than a complete transfer. The other fields are small and always sent.
package rosterdelta

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
)

// maxBaseCount bounds the digests that an Index remembers. A dashboard of a busy cluster uses them up in a few days.
const maxBaseCount = 1 << 16

type (
	itemHash     [16]byte
	rosterDigest [sha256.Size]byte
)

// Index holds the latest roster, and the version in which each of its items appeared. It is not safe for concurrent use.
type Index struct {
	roster       *apiv1.Roster
	digest       rosterDigest
	version      uint64
	itemVersions map[itemHash]uint64
	baseVersions map[rosterDigest]uint64
}

// SetRoster replaces the latest roster, which must not be modified afterwards.
func (x *Index) SetRoster(roster *apiv1.Roster) {
	x.version++
	itemVersions := make(map[itemHash]uint64, len(x.itemVersions))
	x.digest = digestItems(roster, func(item itemHash) { itemVersions[item] = cmp.Or(x.itemVersions[item], x.version) })
	if x.baseVersions == nil {
		x.baseVersions = map[rosterDigest]uint64{}
	} else if len(x.baseVersions) >= maxBaseCount {
		maps.DeleteFunc(x.baseVersions, func(_ rosterDigest, version uint64) bool { return version+maxBaseCount/2 < x.version })
	}
	x.roster, x.itemVersions, x.baseVersions[x.digest] = roster, itemVersions, x.version
}

// BuildResponse returns a delta if baseDigest is that of an earlier roster, and otherwise the latest roster. The caller may assign
// the response's fields, but shares their values.
func (x *Index) BuildResponse(baseDigest []byte) *apiv1.Roster {
	var baseVersion uint64
	if len(baseDigest) == sha256.Size {
		baseVersion = x.baseVersions[rosterDigest(baseDigest)]
	}
	if baseVersion == 0 {
		return copyFields(x.roster)
	}
	delta := copyFields(x.roster, "studios", "histories")
	delta.CompleteDigest = slices.Clone(x.digest[:])
	if baseVersion < x.version {
		delta.Studios, delta.Histories = selectItems(x.roster, func(item itemHash) bool { return x.itemVersions[item] > baseVersion })
	}
	return delta
}

// ComputeDigest returns GetRosterRequest.base_digest.
func ComputeDigest(roster *apiv1.Roster) []byte {
	digest := digestItems(roster, func(itemHash) {})
	return digest[:]
}

// ApplyResponse returns the complete roster. It returns nil if response is a delta that does not yield it, because base has an item
// that the roster has lost.
func ApplyResponse(base, response *apiv1.Roster) *apiv1.Roster {
	if len(response.GetCompleteDigest()) == 0 {
		return response
	}
	roster := copyFields(response, "complete_digest")
	roster.Studios = slices.Concat(response.Studios, base.GetStudios())
	slices.SortStableFunc(roster.Studios, func(left, right *apiv1.Studio) int { return cmp.Compare(left.Id, right.Id) })
	roster.Studios = slices.CompactFunc(roster.Studios, func(left, right *apiv1.Studio) bool { return left.Id == right.Id })
	roster.Histories = map[string]*apiv1.StudioHistory{}
	maps.Copy(roster.Histories, base.GetHistories())
	for studioID, changed := range response.Histories {
		previous, history := roster.Histories[studioID], copyFields(changed)
		history.StyleHolders = slices.Compact(slices.Sorted(slices.Values(slices.Concat(previous.GetStyleHolders(), changed.StyleHolders))))
		history.HeldStyles = state.UniteHeldStyles(previous.GetHeldStyles(), changed.HeldStyles)
		roster.Histories[studioID] = history
	}
	if !bytes.Equal(ComputeDigest(roster), response.CompleteDigest) {
		return nil
	}
	return roster
}

func digestItems(roster *apiv1.Roster, visit func(itemHash)) rosterDigest {
	var hashes []byte
	selectItems(roster, func(item itemHash) bool {
		visit(item)
		hashes = append(hashes, item[:]...)
		return false
	})
	return sha256.Sum256(hashes)
}

// selectItems calls isSelected for every item in a fixed order. A selected holder brings its history along.
func selectItems(roster *apiv1.Roster, isSelected func(itemHash) bool) (studios []*apiv1.Studio, histories map[string]*apiv1.StudioHistory) {
	var buffer []byte
	selectItem := func(kind byte, studioID, holder string, message proto.Message) bool {
		buffer = append(append(append(append(append(buffer[:0], kind), studioID...), 0), holder...), 0)
		buffer, _ = proto.MarshalOptions{Deterministic: true}.MarshalAppend(buffer, message) // Sending or storing it reports a failure.
		sum := sha256.Sum256(buffer)
		return isSelected(itemHash(sum[:]))
	}
	for _, studio := range roster.GetStudios() {
		if selectItem('s', "", "", studio) {
			studios = append(studios, studio)
		}
	}
	histories = map[string]*apiv1.StudioHistory{}
	for _, studioID := range slices.Sorted(maps.Keys(roster.GetHistories())) {
		history := roster.Histories[studioID]
		selected := history
		if len(history.StyleHolders)+len(history.HeldStyles) > 0 {
			selected = copyFields(history, "style_holders", "held_styles")
		}
		isChanged := selectItem('h', studioID, "", selected)
		for _, holder := range history.StyleHolders {
			if selectItem('y', studioID, holder, nil) {
				selected.StyleHolders = append(selected.StyleHolders, holder)
			}
		}
		for _, held := range history.HeldStyles {
			if selectItem('Y', studioID, "", held) {
				selected.HeldStyles = append(selected.HeldStyles, held)
			}
		}
		if isChanged || len(selected.StyleHolders)+len(selected.HeldStyles) > 0 {
			histories[studioID] = selected
		}
	}
	return studios, histories
}

// copyFields returns a shallow copy, which includes the fields that this release does not know.
func copyFields[Message proto.Message](message Message, omittedNames ...protoreflect.Name) Message {
	source := message.ProtoReflect()
	copied := source.New()
	for field, value := range source.Range {
		if !slices.Contains(omittedNames, field.Name()) {
			copied.Set(field, value)
		}
	}
	copied.SetUnknown(source.GetUnknown())
	return copied.Interface().(Message)
}
