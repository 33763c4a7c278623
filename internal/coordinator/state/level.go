package state

import (
	"maps"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// maxIndexedMixCount mixes take about 20 ms to read. At 20 commands a second, a million mixes take under a minute.
const maxIndexedMixCount = 1024

// GetFeatureLevel returns the level whose rules apply to the next command.
func (m *Machine) GetFeatureLevel() uint32 { return max(m.globals.FeatureLevel, 1) }

func (m *Machine) hasLevel2() bool { return m.globals.FeatureLevel >= 2 }

// HasLevel3 reports whether the rules of feature level 3 apply to the next command.
func (m *Machine) HasLevel3() bool { return m.globals.FeatureLevel >= 3 }

// HasLevel4 reports whether the rules of feature level 4 apply to the next command.
func (m *Machine) HasLevel4() bool { return m.globals.FeatureLevel >= 4 }

// HasLevel5 reports whether the rules of feature level 5 apply to the next command.
func (m *Machine) HasLevel5() bool { return m.globals.FeatureLevel >= 5 }

// isLevel2Operation reports whether a build without feature level 2 would stop at the command.
func isLevel2Operation(command *statepb.Command) bool {
	switch command.Operation.(type) {
	case *statepb.Command_RetireModel, *statepb.Command_ClaimInstance, *statepb.Command_SetProfile, *statepb.Command_PauseMixes,
		*statepb.Command_DeleteMix, *statepb.Command_SetRevocationList:
		return true
	}
	return false
}

// NeedsLevel4 reports whether a node must not propose the command below feature level 4, because it would stop an older
// node or because level 3 ignores a field of it.
func NeedsLevel4(command *statepb.Command) bool {
	return command.GetCommitDecisions() != nil || command.GetAddDepositKeys() != nil || command.GetRecordDelivery() != nil ||
		command.GetCreateMix().GetUsesDeposits() || command.GetRecordPin() != nil || command.GetAdvanceWitnesses() > 0 ||
		command.GetEnroll().GetIsConfirmation() || command.GetReportUse() != nil || command.GetReportAgent() != nil
}

// isRaisingLevel reports whether a RaiseLevel command has begun to index the mixes, and more of them must follow.
func (m *Machine) isRaisingLevel() bool { return m.globals.LastIndexedMix > 0 }

// raiseLevel takes one bounded step. The leader repeats the command until the level has risen.
func (t *transaction) raiseLevel(level uint32) error {
	if level > apiv1.MaxFeatureLevel {
		return errUnknownCommand
	}
	if level <= t.GetFeatureLevel() {
		return nil
	}
	t.globals.FormatVersion = max(t.globals.FormatVersion, level)
	if t.hasLevel2() {
		// The records of level 2 and above need no migration.
		hasGeneration := t.HasLevel4()
		t.globals.FeatureLevel = level
		resetTimers(t.liveMixes)
		if !hasGeneration { // An upgrade from level 4 keeps the deposits and the commit points.
			t.beginGeneration()
		}
		return nil
	}
	if err := t.indexStyleHolders(); err != nil || t.isRaisingLevel() {
		return err
	}
	t.finishVersions()
	t.globals.FeatureLevel = level
	// Like a tick, this visits the live mixes only in memory.
	for _, live := range t.liveMixes {
		if !live.Status.State.IsFinal() {
			addLevel2Fields(live.MixRecord)
			t.markDirty(live)
		}
	}
	resetTimers(t.liveMixes)
	t.beginGeneration()
	// Level 1 has deleted the rows of removed studios, but not purged their bytes.
	if slices.ContainsFunc(slices.Collect(maps.Values(t.studios)), func(member *studio) bool { return member.Studio.IsRemoved }) {
		t.batch.PurgeDeletedValues()
	}
	return nil
}

// raiseLevelAtOnce is for the first command after a recovery or a restore, which no other may precede. No node of an earlier
// release than its author's applies that command: a node is admitted only if it supports the level.
func (t *transaction) raiseLevelAtOnce(level uint32) {
	for t.GetFeatureLevel() < level && t.err == nil {
		t.recordError(t.raiseLevel(level))
	}
}

func addLevel2Fields(record *statepb.MixRecord) {
	memberCount := len(record.Slots)
	record.Usage = &apiv1.MixUsage{AcceptedBytes: make([]uint64, memberCount), ComputeMs: make([]uint64, memberCount)}
	record.MemberRecords = allocateMessages[statepb.MemberRecord](memberCount)
}

// getMemberRecord returns nil below feature level 2.
func (mix *mixEntry) getMemberRecord(index int) *statepb.MemberRecord {
	if len(mix.MemberRecords) == 0 {
		return nil
	}
	return mix.MemberRecords[index]
}

// indexStyleHolders adds the next maxIndexedMixCount mixes to the index, so that no later removal has to read them.
func (t *transaction) indexStyleHolders() error {
	mixes, err := t.ListMixes(t.batch, "", t.globals.LastIndexedMix, maxIndexedMixCount)
	for _, mix := range mixes {
		t.globals.LastIndexedMix = mix.Spec.Number
		for index, member := range mix.Status.Members {
			if member.RowCount > 0 {
				t.recordStyleHolder(mix.Spec, index)
			}
		}
	}
	if len(mixes) < maxIndexedMixCount {
		t.globals.LastIndexedMix = 0
	}
	return err
}
