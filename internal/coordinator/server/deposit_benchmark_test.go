package server_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/model"
)

// BenchmarkDeposits times the log's side of 16 KB deposits that all studios share, with 7 mixes of 4 members per studio.
func BenchmarkDeposits(b *testing.B) {
	for _, studioCount := range []int{40, 500} {
		b.Run(fmt.Sprint(studioCount), func(b *testing.B) {
			for b.Loop() {
				measureDeposits(b, studioCount)
			}
		})
	}
}

func measureDeposits(b *testing.B, studioCount int) {
	cluster, headKey := startCluster(b, 1), []byte("key")
	layout := cluster.registerModel(16_000, func(manifest *apiv1.Manifest) { manifest.Phases[0].RoundCount = 1 })
	getID := func(index int) string { return fmt.Sprint("studio-", index%studioCount) }
	measureStep := func(unit string, count int, run func(index int)) {
		var group sync.WaitGroup
		startTime := time.Now()
		for index := range count {
			group.Go(func() { run(index) })
		}
		group.Wait()
		b.ReportMetric(float64(time.Since(startTime).Milliseconds()), unit)
	}
	var keys []*apiv1.DepositKey
	var token uint64 // It is the same for all studios.
	for index := range studioCount {
		readToken := func(machine *state.Machine, store kv.Reader) error {
			point, err := machine.GetCommitPoint(store, getID(index))
			token = point.GetToken()
			return err
		}
		cluster.enrollKey(getID(index))
		cluster.viewState(readToken)
		report := &statepb.Command_CommitDecisions{CommitDecisions: &apiv1.CommitDecisionsRequest{BaseToken: token}}
		cluster.proposeCommand(&statepb.Command{Studio: getID(index), Operation: report})
		cluster.viewState(readToken)
		keys = append(keys, &apiv1.DepositKey{Requester: getID(index), HeadKeyId: apiv1.ComputeHeadKeyID(headKey), WrappedKey: make([]byte, 80)})
	}
	measureStep("upload-ms", studioCount, func(index int) {
		delta := loadmodel.GenerateDelta(layout, 0, uint64(index))
		deposit := &apiv1.DepositHeader{Model: layout.GetManifest().GetName(), DeltaBytes: uint32(len(delta))}
		upload := &statepb.Upload{Header: &apiv1.DeltaHeader{CommitPoint: token, Deposit: deposit}, Payload: slices.Concat(delta, delta)}
		upload.Digest = model.Digest(upload.GetPayload())
		cluster.proposeCommand(&statepb.Command{Studio: getID(index), Operation: &statepb.Command_Upload{Upload: upload}})
		request := &apiv1.AddDepositKeysRequest{CommitPoint: token, Digest: upload.GetDigest(), Keys: keys, IsLast: true}
		cluster.proposeCommand(&statepb.Command{Studio: getID(index), Operation: &statepb.Command_AddDepositKeys{AddDepositKeys: request}})
	})
	measureStep("mixes-ms", 7*studioCount, func(index int) {
		request := &apiv1.MixRequest{
			Id: fmt.Sprint(index), Model: layout.GetManifest().GetName(), HeadKey: headKey, AllowsPrivateRequester: true, UsesDeposits: true,
		}
		for offset := range 4 {
			request.Cohort = append(request.Cohort, &apiv1.Share{Studio: getID(index + offset), WeightPpm: 1})
		}
		cluster.proposeCommand(&statepb.Command{Studio: getID(index), Operation: &statepb.Command_CreateMix{CreateMix: request}})
	})
	measureStep("generation-ms", 1, func(int) {
		cluster.proposeCommand(&statepb.Command{Operation: &statepb.Command_Tick{Tick: &statepb.Tick{Term: 5 << 20}}})
	})
}
