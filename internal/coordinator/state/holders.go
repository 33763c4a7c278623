package state

import (
	"cmp"
	"slices"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// recordStyleHolder notes that the requester can read a head of the member.
func (t *transaction) recordStyleHolder(spec *apiv1.MixSpec, index int) {
	t.mayChangeRoster = true // A tick can close a round.
	switch share := spec.Request.Cohort[index]; {
	case index == 0:
	case t.HasLevel4():
		t.addHeldStyles(share.Studio, []*apiv1.HeldStyle{{Holder: spec.GetRequester(), Style: share.Style, Mix: spec.Number}})
	case t.hasLevel2() || t.isRaisingLevel():
		t.addStyleHolders(share.Studio, []string{spec.GetRequester()})
	}
}

func (t *transaction) addStyleHolders(studioID string, holders []string) {
	for _, holder := range holders {
		t.batch.Set(newKey(styleHolderPrefix).addName(studioID).addName(holder), marker)
	}
}

// getHeldStyleKey is the same for the mixes of one range of numbers. A restore begins a range, so no later mix hides a lost one.
func getHeldStyleKey(studioID string, held *apiv1.HeldStyle) key {
	return newKey(heldStylePrefix).addName(studioID).addName(held.Holder).addName(held.Style).addNumber(held.Mix / mixRangeSize)
}

func (t *transaction) addHeldStyles(studioID string, styles []*apiv1.HeldStyle) {
	for _, held := range styles {
		t.batch.Set(getHeldStyleKey(studioID, held), key{}.addNumber(held.Mix))
	}
}

// UniteHeldStyles returns the entries of one studio in several rosters, as one state would store them.
func UniteHeldStyles(lists ...[]*apiv1.HeldStyle) []*apiv1.HeldStyle {
	compareKeys := func(left, right *apiv1.HeldStyle) int {
		return slices.Compare(getHeldStyleKey("", left), getHeldStyleKey("", right))
	}
	united := slices.SortedFunc(slices.Values(slices.Concat(lists...)), func(left, right *apiv1.HeldStyle) int {
		return cmp.Or(compareKeys(left, right), cmp.Compare(right.Mix, left.Mix))
	})
	return slices.CompactFunc(united, func(left, right *apiv1.HeldStyle) bool { return compareKeys(left, right) == 0 })
}

// scanHolders adds the holders of a studio's styles, or of all studios if studioID is empty, to the histories of roster.
func scanHolders(store kv.Reader, studioID string, roster *apiv1.Roster) error {
	for _, kind := range []byte{styleHolderPrefix, heldStylePrefix} {
		prefix := newKey(kind)
		if studioID != "" {
			prefix = prefix.addName(studioID)
		}
		err := store.Scan(prefix, prefix.getUpperBound(), func(holderKey, value []byte) bool {
			names := strings.Split(string(holderKey[1:]), "\x00")
			if history := roster.GetOrAddHistory(names[0]); kind == styleHolderPrefix {
				history.StyleHolders = append(history.StyleHolders, names[1])
			} else {
				history.HeldStyles = append(history.HeldStyles, &apiv1.HeldStyle{Holder: names[1], Style: names[2], Mix: parseLastNumber(value)})
			}
			return true
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// AddStyleHolders reads only the store, so it need not exclude Apply. A holder stays one forever.
func AddStyleHolders(roster *apiv1.Roster, store kv.Reader) error {
	return scanHolders(store, "", roster)
}

// ReadHolders returns a history in which only style_holders and held_styles are set.
func ReadHolders(store kv.Reader, studioID string) (*apiv1.StudioHistory, error) {
	roster := new(apiv1.Roster)
	err := scanHolders(store, studioID, roster)
	return roster.GetOrAddHistory(studioID), err
}

// readHolderIDs returns the requesters that have received any head of the studio, from feature level 2.
func readHolderIDs(store kv.Reader, studioID string) ([]string, error) {
	history, err := ReadHolders(store, studioID)
	holders := history.StyleHolders
	for _, held := range history.HeldStyles {
		holders = append(holders, held.Holder)
	}
	slices.Sort(holders)
	return slices.Compact(holders), err
}

func (t *transaction) recordEndedKey(holder *studio) {
	if t.HasLevel4() && holder.isEnrolled() {
		t.assignEndedKeyNumber(holder)
		t.batch.Delete(getAgentReportKey(holder))
	}
}

// recordLostHolderKeys counts the key of a holder as ended if the rollback has lost the join with which it has received a style.
func (t *transaction) recordLostHolderKeys(lost *statepb.LostHistory) {
	if !t.HasLevel5() {
		return
	}
	for _, member := range lost.GetStyleHolders() {
		for _, held := range member.HeldStyles {
			holder := t.studios[held.Holder]
			if held.Mix <= lost.GetCommittedMixNumber() || holder.isEnrolled() {
				continue
			} else if holder == nil {
				holder = t.addStudio(&statepb.StudioRecord{Studio: &apiv1.Studio{Id: held.Holder}})
			}
			t.assignEndedKeyNumber(holder)
		}
	}
}

// assignEndedKeyNumber continues above the numbers of a lost history, because each restore and rollback begins a later range of mixes.
func (t *transaction) assignEndedKeyNumber(holder *studio) {
	if t.HasLevel5() {
		t.globals.EndedKeyCount = max(t.globals.EndedKeyCount, t.globals.LastMixNumber/mixRangeSize<<32)
	}
	t.globals.EndedKeyCount++
	holder.EndedKeyNumber = t.globals.EndedKeyCount
	t.markStudioDirty(holder)
}

// ListRevokedHolders reads the store only if a key has ended since the request's count.
func (m *Machine) ListRevokedHolders(store kv.Reader, owner string, afterKeyCount uint64, response *apiv1.ListRevokedHoldersResponse) error {
	if response.EndedKeyCount = m.globals.EndedKeyCount; afterKeyCount >= response.EndedKeyCount {
		return nil
	}
	holders, err := readHolderIDs(store, owner)
	response.Holders = slices.DeleteFunc(holders, func(holder string) bool {
		return m.studios[holder] == nil || m.studios[holder].EndedKeyNumber <= afterKeyCount
	})
	return err
}
