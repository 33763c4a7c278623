package state_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

const testDayMs = 24 * 60 * 60 * 1000

func (f *fixture) setDay(day int64) {
	f.tick = &statepb.Tick{Term: f.tick.Term, MonotonicMs: f.tick.MonotonicMs + 1, UnixMs: day * testDayMs}
	f.requireApplied(&statepb.Command{Operation: &statepb.Command_Tick{Tick: f.tick}})
}

func (f *fixture) reportUse(studio string, uses ...*apiv1.DailyUse) {
	f.requireApplied(&statepb.Command{Studio: studio, Operation: &statepb.Command_ReportUse{ReportUse: &apiv1.ReportUseRequest{Uses: uses}}})
}

func (f *fixture) listCredits(firstDay, endDay int64) (lines []string) {
	request, response := &apiv1.ListCreditsRequest{StartUnixMs: firstDay * testDayMs, EndUnixMs: endDay * testDayMs}, &apiv1.ListCreditsResponse{}
	require.NoError(f.t, f.machine.ListAllCredits(f.store, request, response))
	for _, credit := range response.Credits {
		lines = append(lines, fmt.Sprintln(credit.Owner, credit.Partner, credit.MixCount, credit.SketchSharePpm, credit.ExportCount))
	}
	return lines
}

func TestCreditsCountEachUseOnceOnItsDay(t *testing.T) {
	f := newDepositFixture(t)
	f.setDay(1000)
	mix := f.createDepositMix("a", "b")
	f.requireApplied(newDelivery("a", mix, 1))
	f.requireApplied(f.newComplete(mix))
	f.requireApplied(f.newComplete(mix))
	for _, parts := range []uint64{30, 50, 30} {
		f.reportUse("a", &apiv1.DailyUse{Owner: "b", Day: 1000, SketchSharePpm: parts, ExportCount: 1})
	}
	f.reportUse("a", &apiv1.DailyUse{Owner: "b", Day: 1001, SketchSharePpm: 7}, &apiv1.DailyUse{Owner: "b", Day: 1002, ExportCount: 9},
		&apiv1.DailyUse{Owner: "b", Day: 1, ExportCount: 9}, &apiv1.DailyUse{Owner: "b", Style: "other", Day: 1000, ExportCount: 9},
		&apiv1.DailyUse{Owner: "c", Day: 1000, ExportCount: 9}, &apiv1.DailyUse{Owner: "unknown", Day: 1000, ExportCount: 9})
	require.Equal(t, []string{"b a 1 57 1\n"}, f.listCredits(0, 0))
	require.Equal(t, []string{"b a 1 50 1\n"}, f.listCredits(1000, 1001))
	require.Equal(t, []string{"b a 0 7 0\n"}, f.listCredits(1001, 0))
	require.Empty(t, f.listCredits(1001, 1000))

	f.setDay(1732)
	f.reportUse("a", &apiv1.DailyUse{Owner: "b", Day: 1732, ExportCount: 2})
	require.Equal(t, []string{"b a 0 7 2\n"}, f.listCredits(0, 0), "only the first day has expired")
}

func TestCreditsAreSummedAcrossPages(t *testing.T) {
	t.Parallel()
	f := newDepositFixture(t)
	f.requireApplied(&statepb.Command{Operation: &statepb.Command_UpdateSettings{UpdateSettings: &apiv1.Settings{ReceiptRetentionMs: 3000 * testDayMs}}})
	f.setDay(3000)
	f.requireApplied(newDelivery("a", f.createDepositMix("a", "b"), 1))
	for day := range uint32(2000) {
		f.reportUse("a", &apiv1.DailyUse{Owner: "b", Day: day + 1, ExportCount: 1})
	}
	credits, err := state.SumCredits(f.store, "b", &apiv1.ListCreditsRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 2000, credits[0].ExportCount)
}

func TestOnlyHoldersEndedKeysAreListed(t *testing.T) {
	f := newDepositFixture(t)
	f.requireApplied(newDelivery("a", f.createDepositMix("a", "b"), 1))
	listHolders := func(owner string, afterKeyCount uint64) *apiv1.ListRevokedHoldersResponse {
		response := &apiv1.ListRevokedHoldersResponse{}
		require.NoError(t, f.machine.ListRevokedHolders(f.store, owner, afterKeyCount, response))
		return response
	}
	for _, studio := range []string{"a", "a", "d"} {
		f.requireApplied(&statepb.Command{Studio: studio, Operation: &statepb.Command_RevokeStudio{RevokeStudio: &statepb.RevokeStudio{}}})
	}
	require.Equal(t, []string{"a"}, listHolders("b", 0).Holders)
	require.EqualValues(t, 2, listHolders("b", 0).EndedKeyCount)
	require.Empty(t, listHolders("b", 1).Holders)
	require.Empty(t, listHolders("c", 0).Holders)
}

// scanCountingBatch counts the scans of the batches that it is given to.
type scanCountingBatch struct {
	kv.Batch
	scanCount int
}

func (b *scanCountingBatch) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	b.scanCount++
	return b.Batch.Scan(lower, upper, visit)
}

func TestOnlyAnOwnersFirstCreditOfADayScansTheStore(t *testing.T) {
	f := newDepositFixture(t)
	f.setDay(1000)
	f.requireApplied(newDelivery("a", f.createDepositMix("a", "b"), 1))
	var scanCounts []int
	for _, day := range []uint32{999, 1000} {
		batch, request := &scanCountingBatch{Batch: f.store}, &apiv1.ReportUseRequest{Uses: []*apiv1.DailyUse{{Owner: "b", Day: day, ExportCount: 1}}}
		_, _, err := f.machine.Apply(batch, []*statepb.Command{{Studio: "a", Operation: &statepb.Command_ReportUse{ReportUse: request}}})
		require.NoError(t, err)
		scanCounts = append(scanCounts, batch.scanCount)
	}
	require.Equal(t, []string{"b a 0 0 2\n"}, f.listCredits(0, 0))
	require.Equal(t, scanCounts[0]-1, scanCounts[1])
}

func TestMixOfAnEarlierLevelShowsTheDeliveryOfAStyleThatIsNoLongerShared(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.requireApplied(newRaiseLevel(3))
	f.requireApplied(newSetSharing("b", &apiv1.Sharing{Styles: []*apiv1.StyleSharing{{Style: "flats", Sharing: &apiv1.Sharing{IsSharedWithAll: true}}}}))
	createMix := func(id string) uint64 {
		create := newCreate(id, "a", "b")
		create.GetCreateMix().Cohort[1].Style, create.GetCreateMix().HeadKey = "flats", []byte("key")
		return f.requireApplied(create).Mix.Spec.Number
	}
	delivered, undelivered := createMix("delivered"), createMix("undelivered")
	f.uploadDeltas(delivered, "a", "b")
	f.requireApplied(newRaiseLevel(apiv1.MaxFeatureLevel))
	f.requireApplied(newSetSharing("b", &apiv1.Sharing{}))
	f.setDay(1000)
	f.reportUse("c", &apiv1.DailyUse{Owner: "b", Style: "flats", Day: 1000, ExportCount: 9, Mix: delivered})
	f.reportUse("b", &apiv1.DailyUse{Owner: "a", Day: 1000, ExportCount: 9, Mix: delivered})
	f.reportUse("a", &apiv1.DailyUse{Owner: "b", Style: "other", Day: 1000, ExportCount: 9, Mix: delivered},
		&apiv1.DailyUse{Owner: "b", Style: "flats", Day: 1000, ExportCount: 9, Mix: undelivered},
		&apiv1.DailyUse{Owner: "b", Style: "flats", Day: 1000, ExportCount: 9, Mix: 99},
		&apiv1.DailyUse{Owner: "b", Style: "flats", Day: 1000, SketchSharePpm: 20, Mix: delivered})
	require.Equal(t, []string{"b a 0 20 0\n"}, f.listCredits(0, 0))
}
