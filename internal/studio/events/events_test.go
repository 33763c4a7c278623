package events

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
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

func detectKinds(detector *Detector, elapsed time.Duration, condition Condition) (kinds []string) {
	for _, event := range detector.DetectEvents(time.Unix(0, 0).Add(elapsed), condition, func(*storepb.MixRecord) string { return "" }) {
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
		detector := NewDetector(test.studio)
		for i, record := range test.records[1:] {
			detector.RecordMixChange(test.records[i], record)
		}
		require.Equal(t, test.expected, strings.Join(detectKinds(detector, 0, Condition{}), " "))
	}
}

func TestOnlyALongOutageIsAnEvent(t *testing.T) {
	detector := NewDetector("a")
	detector.RecordMixChange(nil, newRecord(apiv1.MixState_MIX_STATE_WAITING, &apiv1.MemberStatus{}))
	require.Empty(t, detectKinds(detector, 0, Condition{Revisions: map[string]uint64{"": 1}}))
	require.Equal(t, []string{kindProblem}, detectKinds(detector, minOutageDuration-1, Condition{Problem: "first attempt"}))
	require.Equal(t, []string{kindDisconnected, kindMixWaiting},
		detectKinds(detector, minOutageDuration, Condition{Problem: "second"}))
	require.Equal(t, []string{kindProblemResolved, kindConnected, kindStyleChanged},
		detectKinds(detector, time.Hour, Condition{IsConnected: true, Revisions: map[string]uint64{"": 2}}))
}

func TestHookReceivesTheEventsThatARestartInterrupted(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("the hook is a POSIX command")
	}
	t.Chdir(t.TempDir())
	const command, message = `cat >> received; printf '%s\n' "$SKETCHMIX_EVENT_MESSAGE" >> received`, "$(echo expanded)"
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	log := Open(".", slog.New(slog.DiscardHandler))
	log.AppendEvents([]*apiv1.StudioEvent{{Kind: "before_the_hook"}})
	require.NoError(t, log.OpenHook(command).Run(ended))
	log.AppendEvents([]*apiv1.StudioEvent{{Kind: kindProblem, Message: message}})

	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { _ = Open(".", log.logger).OpenHook(command).Run(ctx) })
	var received []byte
	require.Eventually(t, func() bool {
		received, _ = os.ReadFile(filepath.Join(".", "received"))
		return strings.Count(string(received), "\n") >= 2
	}, time.Minute, 10*time.Millisecond)
	require.Regexp(t, `^\{"sequence":2,.*"kind":"problem".*\}\n\$\(echo expanded\)\n$`, string(received))
}
