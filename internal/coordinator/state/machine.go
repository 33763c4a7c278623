package state

import (
	"fmt"
	"slices"
	"sync/atomic"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/model"
)

// Machine is the in-memory part of the state. Reads may run concurrently with each other, but not with Apply.
type Machine struct {
	globals *statepb.Globals
	layouts map[string]*model.Layout
	studios map[string]*studio
	// studioIDs holds the sorted keys of studios. A listing can iterate over it while it yields the lock.
	studioIDs []string
	// liveMixes holds the mixes that have not ended. During Apply it also holds those that ended in the current batch.
	liveMixes map[uint64]*mixEntry
	// dirtyMixes and dirtyStudios differ from their stored records, until writeDirtyRecords.
	dirtyMixes   []*mixEntry
	dirtyStudios []*studio
	// No entry of the expiry queues has a time below these, so a sweep need not visit the deletions of earlier ones. They are not
	// stored, and 0 is always correct.
	weightQueueStartMs, receiptQueueStartMs uint64
}

// studio is a StudioRecord with the indexes derived from the live mixes.
type studio struct {
	*statepb.StudioRecord
	recordKey key
	liveMixes map[uint64]*mixEntry
	// runningMixes is the part of liveMixes that is running.
	runningMixes map[uint64]*mixEntry
	// startedCount and queuedCount partition the unfinished mixes that the studio requested. runningCount of them are running.
	startedCount, queuedCount, runningCount uint64
	isDirty                                 bool
	// None of the studio's credits has an earlier day than creditStartDay. It is not stored, and 0 is always correct.
	creditStartDay uint32
	// depositListBytes is the size of the stored list of deposits. Apply does not read it.
	depositListBytes int
	// styleProfiles caches the stored profile for readStyleProfile, or is nil. Only Apply uses it.
	styleProfiles map[string]*apiv1.StyleProfile
	// sharingSize caches the result of MeasureSharing.
	sharingSize atomic.Pointer[sharingSize]
}

// mixEntry is a MixRecord with its references resolved.
type mixEntry struct {
	*statepb.MixRecord
	layout *model.Layout
	// studios is by member index.
	studios []*studio
	// pendingVersion is set while Hash lags Status.Version, until finishVersions runs. It is nil between batches.
	pendingVersion *pendingVersion
	// isDirty and isChanged record markDirty and markChanged. isChanged is false between batches.
	isDirty, isChanged bool
	// idleUntilMs is a logical time before which a tick cannot change the mix. It is not stored, and 0 is correct
	// except for the mixes of restoreTimers.
	idleUntilMs uint64
}

// Load builds the machine from store, which may be empty.
func Load(store kv.Reader) (*Machine, error) {
	globals, err := readRecord[statepb.Globals](store, newKey(globalsPrefix))
	if err != nil {
		return nil, err
	}
	if globals == nil {
		globals = &statepb.Globals{FormatVersion: minFormatVersion, Settings: newDefaultSettings()}
	}
	if globals.FormatVersion < minFormatVersion || globals.FormatVersion > maxFormatVersion {
		return nil, fmt.Errorf("the coordinator state has format version %d and this build reads up to %d: install a newer release",
			globals.FormatVersion, maxFormatVersion)
	}
	machine := &Machine{
		globals:   globals,
		layouts:   map[string]*model.Layout{},
		studios:   map[string]*studio{},
		liveMixes: map[uint64]*mixEntry{},
	}
	for _, load := range []func(kv.Reader) error{machine.loadModels, machine.loadStudios, machine.loadDepositListSizes, machine.loadLiveMixes} {
		if err := load(store); err != nil {
			return nil, err
		}
	}
	machine.restoreTimers()
	return machine, nil
}

func (m *Machine) loadModels(store kv.Reader) error {
	for _, prefix := range []byte{modelPrefix, level2ModelPrefix} {
		models, err := readRecords[apiv1.Model](store, newKey(prefix))
		if err != nil {
			return err
		}
		for _, stored := range models {
			if m.layouts[stored.Manifest.Name], err = model.NewLayout(interpretModel(stored, prefix)); err != nil {
				return fmt.Errorf("load model %q: %w", stored.Manifest.Name, err)
			}
		}
	}
	return nil
}

func (m *Machine) loadStudios(store kv.Reader) error {
	records, err := readRecords[statepb.StudioRecord](store, newKey(studioPrefix))
	for _, record := range records {
		m.addStudio(record)
	}
	return err
}

func (m *Machine) loadLiveMixes(store kv.Reader) error {
	records, err := readRecords[statepb.MixRecord](store, newKey(livePrefix))
	for _, record := range records {
		m.addLiveMix(m.resolveMix(record))
	}
	return err
}

func (m *Machine) addStudio(record *statepb.StudioRecord) *studio {
	added := &studio{
		StudioRecord: record, recordKey: newKey(studioPrefix).addName(record.Studio.Id), liveMixes: map[uint64]*mixEntry{},
		runningMixes: map[uint64]*mixEntry{},
	}
	m.studios[record.Studio.Id] = added
	m.indexStudioID(record.Studio.Id)
	return added
}

func (m *Machine) resolveMix(record *statepb.MixRecord) *mixEntry {
	resolved := &mixEntry{MixRecord: record, layout: m.layouts[record.Spec.Request.Model].ResolvePlan(record.Spec)}
	for _, share := range record.Spec.Request.Cohort {
		resolved.studios = append(resolved.studios, m.studios[share.Studio])
	}
	return resolved
}

func (m *Machine) addLiveMix(added *mixEntry) {
	m.liveMixes[added.Spec.Number] = added
	for _, member := range added.studios {
		member.liveMixes[added.Spec.Number] = added
	}
	added.indexState()
}

func (m *Machine) removeLiveMix(removed *mixEntry) {
	delete(m.liveMixes, removed.Spec.Number)
	for _, member := range removed.studios {
		delete(member.liveMixes, removed.Spec.Number)
	}
}

// getRequesterCounter returns the counter of the requester that includes this unfinished mix.
func (mix *mixEntry) getRequesterCounter() *uint64 {
	if mix.Status.State == apiv1.MixState_MIX_STATE_QUEUED {
		return &mix.studios[0].queuedCount
	}
	return &mix.studios[0].startedCount
}

// setState changes the state of an unfinished mix, with the indexes of its studios.
func (mix *mixEntry) setState(state apiv1.MixState) {
	*mix.getRequesterCounter()--
	if mix.Status.State == apiv1.MixState_MIX_STATE_RUNNING {
		mix.studios[0].runningCount--
		for _, member := range mix.studios {
			delete(member.runningMixes, mix.Spec.Number)
		}
	}
	if mix.Status.State = state; !state.IsFinal() {
		mix.indexState()
	}
}

func (mix *mixEntry) indexState() {
	*mix.getRequesterCounter()++
	if mix.Status.State == apiv1.MixState_MIX_STATE_RUNNING {
		mix.studios[0].runningCount++
		for _, member := range mix.studios {
			member.runningMixes[mix.Spec.Number] = mix
		}
	}
}

// findMix returns a live or ended mix and the member index of studioID. An empty studioID is the administrator, whose
// index is -1. The error is a refusal if the mix does not exist or the studio is outside its cohort.
func (m *Machine) findMix(store kv.Reader, studioID string, number uint64) (*mixEntry, int, error) {
	found := m.liveMixes[number]
	if found == nil {
		record, err := readRecord[statepb.MixRecord](store, newKey(endedPrefix, number))
		if err != nil {
			return nil, 0, err
		}
		if record != nil {
			found = m.resolveMix(record)
		}
	}
	if found != nil {
		if memberIndex := slices.Index(found.studios, m.studios[studioID]); memberIndex >= 0 || studioID == "" {
			return found, memberIndex, nil
		}
	}
	return nil, 0, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MIX_UNKNOWN,
		"mix %d does not exist or does not include studio %q", number, studioID)
}
