package events

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// newRecord returns a mix of the studios a and b, in which b has member as its status.
func newRecord(state apiv1.MixState, member *apiv1.MemberStatus) *storepb.MixRecord {
	return &storepb.MixRecord{Mix: &apiv1.Mix{
		Spec:   &apiv1.MixSpec{Number: 7, Request: &apiv1.MixRequest{Cohort: []*apiv1.Share{{Studio: "a"}, {Studio: "b"}}}},
		Status: &apiv1.MixStatus{State: state, Members: []*apiv1.MemberStatus{{}, member}},
	}}
}

// testAgent holds the events of a studio on a file system that can lose its unsynced writes.
type testAgent struct {
	t                 *testing.T
	studio, directory string
	fileSystem        *vfs.MemFS
	store             *store.Store
	log               *Log
	detector          *Detector
	lastSequence      uint64
}

func openTestAgent(t *testing.T, studio, directory string) *testAgent {
	agent := &testAgent{t: t, studio: studio, directory: directory, fileSystem: vfs.NewCrashableMem()}
	agent.openComponents()
	t.Cleanup(func() { require.NoError(t, agent.store.Close()) })
	return agent
}

func (a *testAgent) openComponents() {
	logger := slog.New(slog.DiscardHandler)
	var err error
	a.store, err = store.Open(a.fileSystem, filepath.Join(a.directory, "store"), a.studio, logger)
	require.NoError(a.t, err)
	a.log, err = Open(a.store, a.directory, logger)
	require.NoError(a.t, err)
	a.detector, err = OpenDetector(a.studio, a.store)
	require.NoError(a.t, err)
}

func (a *testAgent) cutPower() {
	a.fileSystem = a.fileSystem.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(a.t, a.store.Close())
	a.openComponents()
}

func (a *testAgent) changeMix(previous, current *storepb.MixRecord, isHistory bool) {
	require.NoError(a.t, a.store.PutMix(current, a.detector.RecordMixChange(previous, current, isHistory)...))
}

func (a *testAgent) publishEvents() {
	require.NoError(a.t, a.log.PublishEvents(func(event *storepb.Event) string { return a.detector.DescribeMixEvent(event, "Done.") }))
}

func (a *testAgent) appendProblems(count int, message string) {
	for range count {
		require.NoError(a.t, a.store.PutReportedCondition(nil, &storepb.Event{Event: &apiv1.StudioEvent{Kind: kindProblem, Message: message}}))
	}
	a.publishEvents()
}

// listNewEvents returns the visible events since its previous call.
func (a *testAgent) listNewEvents() []*apiv1.StudioEvent {
	ended, cancel := context.WithCancel(a.t.Context())
	cancel()
	response, err := a.log.ListEvents(ended, a.lastSequence)
	require.NoError(a.t, err)
	a.lastSequence = response.GetLastSequence()
	return response.GetEvents()
}

func detectKinds(agent *testAgent, elapsed time.Duration, condition Condition) (kinds []string) {
	require.NoError(agent.t, agent.detector.RecordCondition(time.Unix(0, 0).Add(elapsed), condition))
	agent.publishEvents()
	for _, event := range agent.listNewEvents() {
		kinds = append(kinds, event.GetKind())
	}
	return kinds
}

func TestChangesOfAMixGiveEachEventOnce(t *testing.T) {
	const waiting, failed = apiv1.MixState_MIX_STATE_WAITING, apiv1.MixState_MIX_STATE_FAILED
	unapproved, expired := newRecord(waiting, &apiv1.MemberStatus{NeedsApproval: true}),
		newRecord(failed, &apiv1.MemberStatus{DropReason: "absent"})
	running := newRecord(apiv1.MixState_MIX_STATE_RUNNING, &apiv1.MemberStatus{})
	cancelled := newRecord(apiv1.MixState_MIX_STATE_CANCELLED, &apiv1.MemberStatus{RowCount: 1})
	sent, vetoed := newRecord(waiting, &apiv1.MemberStatus{}), newRecord(failed, &apiv1.MemberStatus{DropReason: "vetoed"})
	sent.Disclosure, sent.DisclosureUnixMs = apiv1.Disclosure_DISCLOSURE_STYLE, 1
	vetoed.Disclosure, vetoed.DisclosureUnixMs, vetoed.IsVetoed = apiv1.Disclosure_DISCLOSURE_STYLE, 1, true
	committed := newRecord(waiting, &apiv1.MemberStatus{RowCount: 1})
	dropped := newRecord(waiting, &apiv1.MemberStatus{RowCount: 1, DropReason: "finished without it"})
	for _, test := range []struct {
		studio, expected string
		records          []*storepb.MixRecord
	}{
		{"b", "approval_requested approval_expired", []*storepb.MixRecord{nil, unapproved, unapproved, expired, expired}},
		{"a", "mix_failed", []*storepb.MixRecord{nil, unapproved, expired, expired}},
		{"b", "approval_requested style_delivered", []*storepb.MixRecord{nil, unapproved, running, cancelled}},
		{"b", "studio_dropped", []*storepb.MixRecord{nil, running, expired}},
		{"b", "style_delivered", []*storepb.MixRecord{nil, running, sent, sent, vetoed}},
		{"b", "style_delivered studio_dropped", []*storepb.MixRecord{committed, dropped, dropped}},
		{"b", "", []*storepb.MixRecord{nil, cancelled}},
		{"a", "", []*storepb.MixRecord{nil, cancelled}},
	} {
		agent := openTestAgent(t, test.studio, t.TempDir())
		for i, record := range test.records[1:] {
			agent.changeMix(test.records[i], record, test.records[i] == nil)
		}
		require.Equal(t, test.expected, strings.Join(detectKinds(agent, 0, Condition{}), " "))
	}
}

func TestOnlyALongOutageIsAnEvent(t *testing.T) {
	agent := openTestAgent(t, "a", t.TempDir())
	agent.changeMix(nil, newRecord(apiv1.MixState_MIX_STATE_WAITING, &apiv1.MemberStatus{}), false)
	require.Empty(t, detectKinds(agent, 0, Condition{Revisions: map[string]uint64{"": 1}}))
	require.Equal(t, []string{kindProblem}, detectKinds(agent, minOutageDuration-1, Condition{Problems: newSessionProblems("first attempt")}))
	require.Equal(t, []string{kindDisconnected, kindMixWaiting},
		detectKinds(agent, minOutageDuration, Condition{Problems: newSessionProblems("second")}))
	require.Equal(t, []string{kindProblemResolved, kindConnected, kindStyleChanged},
		detectKinds(agent, time.Hour, Condition{IsConnected: true, Revisions: map[string]uint64{"": 2}}))
}

func TestEventOfADurableChangeOutlastsAPowerLoss(t *testing.T) {
	agent := openTestAgent(t, "a", t.TempDir())
	complete := newRecord(apiv1.MixState_MIX_STATE_COMPLETE, &apiv1.MemberStatus{})
	complete.Name = "\"نیم\u200cفاصله\" \\"
	agent.changeMix(newRecord(apiv1.MixState_MIX_STATE_RUNNING, &apiv1.MemberStatus{}), complete, false)
	require.NoError(t, agent.store.Sync())
	agent.cutPower()
	require.Empty(t, agent.listNewEvents(), "the event has no message yet")
	agent.publishEvents()
	agent.cutPower()
	events := agent.listNewEvents()
	require.Len(t, events, 1)
	require.Equal(t, `Mix "`+complete.GetName()+`": Done.`, events[0].GetMessage())
	require.Empty(t, detectKinds(agent, 0, Condition{}))
}

func TestConditionIsComparedAcrossRestarts(t *testing.T) {
	agent := openTestAgent(t, "a", t.TempDir())
	agent.changeMix(nil, newRecord(apiv1.MixState_MIX_STATE_WAITING, &apiv1.MemberStatus{}), false)
	failing := Condition{Problems: newSessionProblems("no data"), Revisions: map[string]uint64{"": 1}}
	require.Equal(t, []string{kindProblem}, detectKinds(agent, 0, failing))
	agent.cutPower()
	require.Empty(t, detectKinds(agent, 0, Condition{}), "a starting agent has not found its problem yet")
	require.Equal(t, []string{kindDisconnected, kindMixWaiting}, detectKinds(agent, time.Hour, failing))
	agent.cutPower()
	require.Empty(t, detectKinds(agent, 0, Condition{}))
	healthy := Condition{IsConnected: true, IsReady: true, Revisions: map[string]uint64{"": 2}}
	require.Equal(t, []string{kindProblemResolved, kindConnected, kindStyleChanged}, detectKinds(agent, time.Hour, healthy))
}

func TestFilesOfFormatVersion1AreImported(t *testing.T) {
	encoded, err := proto.Marshal(&apiv1.ListEventsResponse{LastSequence: 5, Events: []*apiv1.StudioEvent{
		{Sequence: 4, UnixMs: 1, Kind: kindProblem}, {Sequence: 5, UnixMs: 2, Kind: kindProblemResolved},
	}})
	require.NoError(t, err)
	for name, test := range map[string]struct {
		positionFile     []byte
		expectedPosition uint64
	}{"intact": {binary.LittleEndian.AppendUint32([]byte{4}, crc32.Checksum([]byte{4}, crc32.MakeTable(crc32.Castagnoli))), 4}, "emptied by a power loss": {[]byte{}, 0}, "absent": {nil, 5}} {
		directory := t.TempDir()
		require.NoError(t, blobfile.Write(filepath.Join(directory, "events-1"), encoded))
		if test.positionFile != nil {
			require.NoError(t, os.WriteFile(filepath.Join(directory, "hook-position"), test.positionFile, 0o600))
		}
		agent := openTestAgent(t, "a", directory)
		agent.cutPower()
		hook, err := agent.log.OpenHook("true", nil, nil)
		require.NoError(t, err)
		require.Equal(t, test.expectedPosition, hook.lastSequence, name)
		require.Equal(t, []string{kindProblem, kindProblemResolved, kindProblem},
			detectKinds(agent, 0, Condition{Problems: newSessionProblems("new")}))
		require.Equal(t, uint64(6), agent.lastSequence)
	}

	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "events-1"), encoded, 0o600)) // It lacks its checksum.
	agent := openTestAgent(t, "a", directory)
	agent.appendProblems(1, "")
	require.Greater(t, agent.listNewEvents()[0].GetSequence(), uint64(5))
}

func TestDamagedBitCostsAtMostItsEvent(t *testing.T) {
	for _, damagedMessage := range []string{"event-1", "event-3"} {
		agent := openTestAgent(t, "a", t.TempDir())
		for _, message := range []string{"event-1", "event-2", "event-3"} {
			agent.appendProblems(1, message)
		}
		agent.fileSystem = agent.fileSystem.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, agent.store.Close())
		require.Equal(t, 1, damageText(t, agent.fileSystem, filepath.Join(agent.directory, "store"), damagedMessage))
		agent.openComponents()
		agent.appendProblems(1, "event-4")
		require.Len(t, agent.listNewEvents(), 3)
		require.Equal(t, uint64(4), agent.lastSequence)
	}
}

// damageText flips one bit of text in each file of directory that has it, and returns their count.
func damageText(t *testing.T, fileSystem *vfs.MemFS, directory, text string) (fileCount int) {
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		contents, err := fileSystem.UnsafeGetFileDataBuffer(filepath.Join(directory, name))
		require.NoError(t, err)
		if index := bytes.Index(contents, []byte(text)); index >= 0 {
			contents[index] ^= 1
			fileCount++
		}
	}
	return fileCount
}

func TestGapInTheSequenceNumbersPrunesNoEvent(t *testing.T) {
	agent := openTestAgent(t, "a", t.TempDir())
	require.NoError(t, agent.store.PutHookState(&storepb.HookState{IsDisabled: true}))
	agent.appendProblems(3, "")
	require.NoError(t, agent.store.SkipLostEventSequences())
	agent.appendProblems(1, "")
	require.Len(t, agent.listNewEvents(), 4)
}

func TestSequenceNumbersIncreaseAfterTheStoreHasLostSyncedEvents(t *testing.T) {
	agent := openTestAgent(t, "a", t.TempDir())
	agent.appendProblems(1, "kept")
	truncated := agent.fileSystem.CrashClone(vfs.CrashCloneCfg{})
	agent.appendProblems(2, "lost")
	require.Len(t, agent.listNewEvents(), 3)
	agent.fileSystem = truncated
	agent.cutPower()
	agent.appendProblems(1, "next")
	events := agent.listNewEvents()
	require.Len(t, events, 1)
	require.EqualValues(t, 4, events[0].GetSequence())
}
