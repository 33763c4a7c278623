package state

import (
	"maps"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// GetFeatureLevel returns the level whose rules apply to the next command.
func (m *Machine) GetFeatureLevel() uint32 { return max(m.globals.FeatureLevel, 1) }

func (m *Machine) hasLevel2() bool { return m.globals.FeatureLevel >= 2 }

// isLevel2Operation reports whether a build without feature level 2 would stop at the command.
func isLevel2Operation(command *statepb.Command) bool {
	switch command.Operation.(type) {
	case *statepb.Command_RetireModel, *statepb.Command_ClaimInstance, *statepb.Command_SetProfile, *statepb.Command_PauseMixes,
		*statepb.Command_DeleteMix, *statepb.Command_SetRevocationList:
		return true
	}
	return false
}

// NeedsLevel2 reports whether a node must not propose the command below feature level 2, because it would stop an older
// node or because level 1 ignores a field of it.
func NeedsLevel2(command *statepb.Command) bool {
	return isLevel2Operation(command) || command.GetCreateMix().NeedsLevel2() ||
		command.GetSetSharing().GetSharing().NeedsLevel2() ||
		command.GetRegisterModel().GetManifest().GetMomentumPermille() > 0
}

func (t *transaction) raiseLevel(level uint32) error {
	if level > apiv1.MaxFeatureLevel {
		return errUnknownCommand
	}
	if level <= t.GetFeatureLevel() {
		return nil
	}
	t.finishVersions()
	t.globals.FeatureLevel, t.globals.FormatVersion = level, level
	for _, live := range sortMixes(t.liveMixes) {
		if !live.Status.State.IsFinal() {
			addLevel2Fields(live.MixRecord)
			t.markDirty(live)
		}
	}
	resetTimers(t.liveMixes)
	// Level 1 has deleted the rows of removed studios, but not purged their bytes.
	if slices.ContainsFunc(slices.Collect(maps.Values(t.studios)), func(member *studio) bool { return member.Studio.IsRemoved }) {
		t.batch.PurgeDeletedValues()
	}
	return t.indexStyleHolders()
}

func addLevel2Fields(record *statepb.MixRecord) {
	memberCount := len(record.Slots)
	record.Usage = &apiv1.MixUsage{AcceptedBytes: make([]uint64, memberCount), ComputeMs: make([]uint64, memberCount)}
	for range memberCount {
		record.MemberRecords = append(record.MemberRecords, &statepb.MemberRecord{})
	}
}

// getMemberRecord returns nil below feature level 2.
func (mix *mixEntry) getMemberRecord(index int) *statepb.MemberRecord {
	if len(mix.MemberRecords) == 0 {
		return nil
	}
	return mix.MemberRecords[index]
}

// indexStyleHolders reads every mix once, so that no later removal has to. It holds one key per pair of studios.
func (t *transaction) indexStyleHolders() error {
	holderKeys := map[string]struct{}{}
	addHolders := func(record *statepb.MixRecord) {
		for index, member := range record.Status.GetMembers() {
			if index > 0 && member.RowCount > 0 {
				holderKeys[string(getStyleHolderKey(record.Spec, index))] = struct{}{}
			}
		}
	}
	for _, live := range t.liveMixes {
		addHolders(live.MixRecord)
	}
	err := t.batch.Scan(newKey(endedPrefix), newKey(endedPrefix).getUpperBound(), func(_, value []byte) bool {
		ended := new(statepb.MixRecord)
		if t.recordError(ended.UnmarshalVTUnsafe(value)); t.err == nil {
			addHolders(ended)
		}
		return t.err == nil
	})
	for holderKey := range holderKeys {
		t.batch.Set([]byte(holderKey), marker)
	}
	return err
}
