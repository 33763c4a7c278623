package partners

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
)

const roundTrip, trainingTime = 100 * time.Millisecond, time.Second

// deletedRevision is a revision of the requester that has lost a pair.
const deletedRevision = 1000

// fixture is the coordinator and the trainer of a Learner. A generator is the number of the mix that has trained it.
type fixture struct {
	*Learner
	layout      *model.Layout
	delta, head []byte

	mutex sync.Mutex // guards the following fields
	// tasks is by mix number.
	tasks map[uint64]Task
	// isRefused is keyed by the later mix and its origin. isGranted holds the pairs that a call has allowed.
	isRefused, isGranted map[[2]uint64]bool
	deliveryCounts       map[uint64]int
	endedOrigins         []uint64
	// servedDigest, if set, replaces the digest of the receipt.
	servedDigest                                 []byte
	downloadCount, trainingCount                 int
	isPoor, areSourcesDeleted, areSourcesUnknown bool
}

func newFixture(t *testing.T) *fixture {
	definition, err := loadmodel.NewModel(400)
	require.NoError(t, err)
	layout, err := model.NewLayout(definition)
	require.NoError(t, err)
	f := &fixture{
		layout: layout, delta: loadmodel.GenerateDelta(layout, 0, 1), tasks: map[uint64]Task{},
		isRefused: map[[2]uint64]bool{}, isGranted: map[[2]uint64]bool{}, deliveryCounts: map[uint64]int{},
	}
	initial := layout.NewWeights(&apiv1.MixSpec{Request: &apiv1.MixRequest{Cohort: []*apiv1.Share{{}}}})
	f.head, err = layout.EncodeHead(model.Head{Weights: initial.GetRow(0)}, apiv1.MaxBudgetBytes)
	require.NoError(t, err)
	f.Learner = NewLearner(Config{
		Directory: t.TempDir(), Coordinator: f, Trainer: f, Logger: slog.New(slog.DiscardHandler),
		OpenHead: func(spec *apiv1.MixSpec, _ int, download *apiv1.GetDepositResponse) ([]byte, error) {
			if !bytes.Equal(download.GetWrappedKey(), spec.GetRequest().GetHeadKey()) {
				return nil, errors.New("the key is wrapped for another head_key")
			}
			return download.GetSealedHead(), nil
		},
		DeriveAncestryDigest: func(string, []*apiv1.PairSource) uint32 { return 1 },
		AreSourcesIntact: func(sources []*apiv1.PairSource) (bool, bool) {
			if slices.ContainsFunc(sources, func(source *apiv1.PairSource) bool { return source.GetRevision() == deletedRevision }) {
				return false, true
			}
			isAffected := len(sources) > 0 && (f.areSourcesDeleted || f.areSourcesUnknown)
			return !isAffected, !isAffected || f.areSourcesDeleted
		},
	})
	return f
}

// addMix returns a mix with one partner, whose deposit has a digest of its studio and revision.
func (f *fixture) addMix(studio string, revision uint64) Task {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	number := uint64(len(f.tasks) + 1)
	f.tasks[number] = Task{
		Layout: f.layout, Kind: scheduler.KindGenerator,
		Receipt: &apiv1.Receipt{Contributions: []*apiv1.Contribution{{MemberIndex: 1, Digest: fmt.Append(nil, studio, revision)}}},
		Mix: &apiv1.Mix{
			Spec:   &apiv1.MixSpec{Number: number, Request: &apiv1.MixRequest{HeadKey: []byte("key"), Cohort: []*apiv1.Share{{}, {Studio: studio}}}},
			Status: &apiv1.MixStatus{Members: []*apiv1.MemberStatus{{}, {StyleRevision: revision}}},
		},
	}
	return f.tasks[number]
}

func (f *fixture) UseDeposit(_ context.Context, request *apiv1.GetDepositRequest) (*apiv1.GetDepositResponse, error) {
	time.Sleep(roundTrip)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	task, pair := f.tasks[request.GetMix()], [2]uint64{request.GetMix(), request.GetOriginMix()}
	response := &apiv1.GetDepositResponse{AllowsReuse: pair[1] != 0 && !f.isRefused[pair], Deposit: &apiv1.Deposit{
		Digest: task.Receipt.GetContributions()[0].GetDigest(), StyleRevision: task.Mix.GetStatus().GetMembers()[1].GetStyleRevision(),
	}}
	if f.servedDigest != nil {
		response.Deposit.Digest = f.servedDigest
	}
	isUnexpected := len(request.GetRequiredDigest()) > 0 && !bytes.Equal(request.GetRequiredDigest(), response.GetDeposit().GetDigest())
	if !isUnexpected && !bytes.Equal(request.GetHeldDigest(), response.GetDeposit().GetDigest()) {
		response.Delta, response.SealedHead, response.WrappedKey = f.delta, f.head, task.Mix.GetSpec().GetRequest().GetHeadKey()
		f.downloadCount++
	}
	f.isGranted[pair] = response.GetAllowsReuse()
	f.deliveryCounts[request.GetMix()]++
	return response, nil
}

func (f *fixture) ListEndedOrigins(context.Context, []uint64) ([]uint64, error) {
	return f.endedOrigins, nil
}

func (f *fixture) RemoveJob(*scheduler.Job) {}

func (f *fixture) Train(ctx context.Context, request compute.Request) (*compute.Result, error) {
	task, _ := request.BuildTask(false)
	output := &apiv1.PartnerResult{Generator: task.GetPartner().GetKeptGenerator(), IsReused: true}
	if len(output.GetGenerator()) == 0 {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(trainingTime):
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.trainingCount++
		if output = (&apiv1.PartnerResult{Generator: fmt.Append(nil, request.Job.Mix)}); f.isPoor {
			output.QualityProblem = "it is blank"
		}
	}
	return &compute.Result{Output: &apiv1.TrainingResult{Partner: output}, Sources: []*apiv1.PairSource{{Revision: request.Job.Mix}}}, nil
}

func (f *fixture) learnStyle(t *testing.T, task Task) *Style {
	learned, err := f.LearnPartners(t.Context(), task)
	require.NoError(t, err)
	return learned[1]
}

func (f *fixture) countFiles(t *testing.T) int {
	entries, err := os.ReadDir(f.config.Directory)
	require.NoError(t, err)
	return len(entries)
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) { test(t, newFixture(t)) })
}

func TestConcurrentMixesShareOneDownloadAndTraining(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var group sync.WaitGroup
		start := time.Now()
		for range 5 {
			group.Go(func() { _, _ = f.LearnPartners(t.Context(), f.addMix("b", 1)) })
		}
		group.Wait()
		require.Equal(t, roundTrip+trainingTime, time.Since(start))
		require.Equal(t, []int{1, 1}, []int{f.downloadCount, f.trainingCount})
		require.Equal(t, map[uint64]int{1: 1, 2: 1, 3: 1, 4: 1, 5: 1}, f.deliveryCounts)
	})
}

func TestReusedStyleNamesItsOriginAndItsSources(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		origin := f.addMix("b", 1)
		f.learnStyle(t, origin)
		require.Zero(t, f.learnStyle(t, origin).OriginMix, "a restarted mix continues with its own generator")
		style := f.learnStyle(t, f.addMix("b", 1))
		require.EqualValues(t, 1, style.OriginMix)
		require.Len(t, style.Sources, 2)
		require.Equal(t, 1, f.trainingCount)
	})
}

func TestUnusableKeptGeneratorIsTrainedAgain(t *testing.T) {
	for name, test := range map[string]struct {
		prepare       func(*fixture, *Task)
		downloadCount int
	}{
		"refused":           {func(f *fixture, _ *Task) { f.isRefused[[2]uint64{2, 1}] = true }, 1},
		"deleted own pair":  {func(f *fixture, _ *Task) { f.areSourcesDeleted = true }, 1},
		"unknown own pairs": {func(f *fixture, _ *Task) { f.areSourcesUnknown = true }, 1},
		"new revision":      {func(f *fixture, task *Task) { *task = f.addMix("b", 2) }, 2},
		"new ancestry":      {func(_ *fixture, task *Task) { task.Mix.Status.Members[1].AncestryDigest++ }, 1},
		"recovery":          {func(_ *fixture, task *Task) { task.Kind = scheduler.KindRecovery }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.learnStyle(t, f.addMix("b", 1))
				later := f.addMix("b", 1)
				test.prepare(f, &later)
				require.False(t, f.learnStyle(t, later).Result.GetIsReused())
				require.Equal(t, test.downloadCount, f.downloadCount)
				require.Equal(t, 1, f.countFiles(t))
			})
		})
	}
}

func TestOwnDepositInTheOriginMustBeIntact(t *testing.T) {
	for own, isReused := range map[*apiv1.MemberStatus]bool{
		{ContributionCount: 1, StyleRevision: 7, AncestryDigest: 1}:               true,
		{ContributionCount: 1, StyleRevision: deletedRevision, AncestryDigest: 1}: false,
		{ContributionCount: 1, StyleRevision: 7, AncestryDigest: 2}:               false,
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			origin := f.addMix("b", 1)
			origin.Mix.Status.Members[0] = own
			f.learnStyle(t, origin)
			require.Equal(t, isReused, f.learnStyle(t, f.addMix("b", 1)).Result.GetIsReused(), own)
		})
	}
}

func TestPoorGeneratorIsNotKept(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.isPoor = true
		f.learnStyle(t, f.addMix("b", 1))
		require.False(t, f.learnStyle(t, f.addMix("b", 1)).Result.GetIsReused())
		require.False(t, f.isGranted[[2]uint64{2, 1}])
	})
}

func TestAnotherHeadKeyDownloadsTheDepositAgain(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.learnStyle(t, f.addMix("b", 1))
		later := f.addMix("b", 1)
		later.Mix.Spec.Request.HeadKey = []byte("other")
		f.learnStyle(t, later)
		require.Equal(t, 2, f.downloadCount)
	})
}

func TestDepositMustMatchTheReceiptAndDecode(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.servedDigest = []byte("other")
		_, err := f.LearnPartners(t.Context(), f.addMix("b", 1))
		require.ErrorContains(t, err, "has digest 6f74686572, expected 6231")
		f.servedDigest, f.head = nil, []byte("malformed")
		_, err = f.LearnPartners(t.Context(), f.addMix("b", 1))
		require.ErrorAs(t, err, &UnusableError{})
		require.Zero(t, f.trainingCount+f.countFiles(t))
	})
}

func TestKeptStylesAreBoundedAndSwept(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for index := range maxKeptCount + 3 {
			f.learnStyle(t, f.addMix(fmt.Sprint(index), 1))
		}
		require.Equal(t, maxKeptCount, f.countFiles(t))
		f.endedOrigins, f.areSourcesUnknown = []uint64{maxKeptCount, maxKeptCount + 1}, true
		require.NoError(t, f.sweepStyles(t.Context()))
		require.Equal(t, maxKeptCount-2, f.countFiles(t))
		f.areSourcesDeleted = true
		require.NoError(t, f.sweepStyles(t.Context()))
		require.Zero(t, f.countFiles(t))
	})
}

func TestEveryReuseWasAllowedWhateverIsCancelled(t *testing.T) {
	rapid.Check(t, func(property *rapid.T) {
		type plan struct{ revision, startStep, cancelStep, refusedOrigin int }
		plans := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) plan {
			draw := func(limit int) int { return rapid.IntRange(1, limit).Draw(t, "value") }
			return plan{draw(2), draw(20), draw(60), draw(8)}
		}), 1, 8).Draw(property, "plans")
		var err error
		runWithFixture(t, func(t *testing.T, f *fixture) {
			var group errgroup.Group
			for _, planned := range plans {
				task := f.addMix("b", uint64(planned.revision))
				number := task.Mix.GetSpec().GetNumber()
				f.mutex.Lock()
				f.isRefused[[2]uint64{number, uint64(planned.refusedOrigin)}] = true
				f.mutex.Unlock()
				group.Go(func() error {
					time.Sleep(time.Duration(planned.startStep) * roundTrip)
					ctx, cancel := context.WithTimeout(t.Context(), time.Duration(planned.cancelStep)*roundTrip)
					defer cancel()
					learned, err := f.LearnPartners(ctx, task)
					if errors.Is(err, context.DeadlineExceeded) {
						return nil
					} else if err != nil {
						return err
					}
					return f.checkStyle(number, learned[1])
				})
			}
			if err = group.Wait(); len(f.cache.flights) > 0 {
				err = errors.New("a flight has outlived its mix")
			}
		})
		require.NoError(property, err)
	})
}

func (f *fixture) checkStyle(number uint64, style *Style) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	origin := number
	if style.OriginMix != 0 {
		origin = style.OriginMix
	}
	getRevision := func(number uint64) uint64 { return f.tasks[number].Mix.GetStatus().GetMembers()[1].GetStyleRevision() }
	if f.deliveryCounts[number] == 0 || string(style.Result.GetGenerator()) != fmt.Sprint(origin) || getRevision(origin) != getRevision(number) ||
		origin != number && !f.isGranted[[2]uint64{number, origin}] {
		return fmt.Errorf("mix %d has generator %s with origin %d after %d deliveries", number, style.Result.GetGenerator(), origin, f.deliveryCounts[number])
	}
	return nil
}

func TestMixesThatMayShareNoGeneratorMakeFewCallsAndDownloads(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const mixCount = 5 * maxDownloadCount
		var tasks []Task
		for origin := range uint64(mixCount) { // As after the end of a deposit that each of their versions has.
			for later := range uint64(2 * mixCount) {
				f.isRefused[[2]uint64{later + 1, origin + 1}] = true
			}
			tasks = append(tasks, f.addMix("b", 1))
		}
		tasks = append(tasks, f.addMix("b", 1), f.addMix("b", 1))
		var group sync.WaitGroup
		for index, task := range tasks {
			if index >= mixCount {
				time.Sleep(4 * roundTrip)
			}
			group.Go(func() { _, _ = f.LearnPartners(t.Context(), task) })
			time.Sleep(time.Millisecond)
		}
		group.Wait()
		for number, count := range f.deliveryCounts {
			require.LessOrEqual(t, count, 4, "calls of mix %d", number)
		}
		require.LessOrEqual(t, f.downloadCount, maxDownloadCount)
		require.Equal(t, mixCount+1, f.trainingCount, "the two later mixes share a training")
	})
}
