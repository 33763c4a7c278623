package external

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/safetensors"
	"github.com/sketchmix/sketchmix/internal/studio/lease"
)

const testImageSize, testRoundTimeout = 16, 5 * time.Second

// fixture is a Trainer in a synctest bubble. Its methods act as trainer processes and as designers.
type fixture struct {
	*Trainer
	t *testing.T
}

func testWithTrainer(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		layout := newTestLayout(t)
		layout.GetManifest().RoundTimeoutMs = uint64(testRoundTimeout.Milliseconds())
		test(t, &fixture{NewTrainer(layout, lease.NewBroker(func(string, int) {}, t.Context().Done())), t})
	})
}

// startPoll returns once a slot waits for a task.
func (f *fixture) startPoll(isDrawOnly bool) <-chan *apiv1.Lease {
	leases, trainer := make(chan *apiv1.Lease, 1), f.Trainer
	go func() {
		leases <- trainer.AcquireLease(f.t.Context(), &apiv1.AcquireTaskRequest{ImageSize: testImageSize, IsDrawOnly: isDrawOnly})
	}()
	synctest.Wait()
	return leases
}

// startDrawing returns once the drawing is leased or queued.
func (f *fixture) startDrawing(ctx context.Context, photoCount int) <-chan error {
	generator, err := f.OpenGenerator(ctx, nil, nil)
	require.NoError(f.t, err)
	require.Equal(f.t, testImageSize, generator.GetImageSize())
	results := make(chan error, 1)
	go func() {
		_, err := generator.Draw(make([]uint8, photoCount*testImageSize*testImageSize), nil, 0)
		results <- err
	}()
	synctest.Wait()
	return results
}

func (f *fixture) completeDrawing(granted *apiv1.Lease) {
	require.NotNil(f.t, granted.GetDraw())
	require.NoError(f.t, f.broker.CompleteLease(f.getHolder(),
		&apiv1.CompleteTaskRequest{LeaseId: granted.GetId(), Sketches: granted.GetDraw().GetPhotos()}))
}

// renewFor returns early if the lease ends.
func (f *fixture) renewFor(granted *apiv1.Lease, duration time.Duration) {
	request := &apiv1.RenewLeaseRequest{LeaseId: granted.GetId()}
	for end := time.Now().Add(duration); time.Now().Before(end); {
		if f.broker.RenewLease(f.t.Context(), f.getHolder(), request).GetHasEnded() {
			return
		}
	}
}

func (f *fixture) disconnectTrainer(granted *apiv1.Lease) {
	ctx, cancel := context.WithCancel(f.t.Context())
	cancel()
	f.broker.RenewLease(ctx, f.getHolder(), &apiv1.RenewLeaseRequest{LeaseId: granted.GetId()})
}

func TestPollFromBeforeTheModelWasEnabledAgainDraws(t *testing.T) {
	testWithTrainer(t, func(t *testing.T, f *fixture) {
		leases := f.startPoll(false)
		f.Trainer = NewTrainer(f.layout, f.broker)
		results := f.startDrawing(t.Context(), 1)
		f.completeDrawing(<-leases)
		require.NoError(t, <-results)
	})
}

func TestDrawingWaitsForATrainerOnlyAfterTheAgentsStart(t *testing.T) {
	for _, isTrainerRunning := range []bool{false, true} {
		testWithTrainer(t, func(t *testing.T, f *fixture) {
			start, results := time.Now(), make(chan error, 1)
			go func() {
				_, err := f.OpenGenerator(t.Context(), nil, nil)
				results <- err
			}()
			time.Sleep(time.Second)
			if isTrainerRunning {
				f.startPoll(true)
				require.NoError(t, <-results)
				return
			}
			require.ErrorContains(t, <-results, "none is attached")
			_, err := f.OpenGenerator(t.Context(), nil, nil)
			require.ErrorContains(t, err, "none is attached")
			require.Equal(t, 5*time.Second, time.Since(start))
		})
	}
}

func TestDrawingNeedsNoTrainingSlot(t *testing.T) {
	testWithTrainer(t, func(t *testing.T, f *fixture) {
		leases := f.startPoll(true)
		results := f.startDrawing(t.Context(), 1)
		f.completeDrawing(<-leases)
		require.NoError(t, <-results)
	})
}

func TestQueuedDrawingEndsWithTheLastTrainer(t *testing.T) {
	testWithTrainer(t, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*lease.HeartbeatInterval)
		defer cancel()
		leases := f.startPoll(true)
		leased, queued := f.startDrawing(ctx, 1), f.startDrawing(ctx, 1)
		f.disconnectTrainer(<-leases)
		require.ErrorIs(t, <-leased, lease.ErrLost)
		require.ErrorContains(t, <-queued, "none is attached")
	})
}

func TestLostDrawingGoesToTheNextTrainerAFewTimes(t *testing.T) {
	for lossCount := 1; lossCount <= maxDrawLossCount; lossCount++ {
		testWithTrainer(t, func(t *testing.T, f *fixture) {
			leases := f.startPoll(true)
			results := f.startDrawing(t.Context(), 1)
			for index := range lossCount {
				granted := <-leases
				leases = f.startPoll(index%2 == 1)
				f.disconnectTrainer(granted)
			}
			if lossCount == maxDrawLossCount {
				require.ErrorIs(t, <-results, lease.ErrLost)
				return
			}
			f.completeDrawing(<-leases)
			require.NoError(t, <-results)
		})
	}
}

func TestDrawingHasTheRoundTimeoutPerPhotoUnlessSilentOrCancelled(t *testing.T) {
	const photoCount = 64
	for _, condition := range []string{"healthy", "stalled", "silent", "cancelled"} {
		testWithTrainer(t, func(t *testing.T, f *fixture) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			leases, start := f.startPoll(true), time.Now()
			results, granted := f.startDrawing(ctx, photoCount), <-leases
			expectedErr, expectedDuration := lease.ErrLost, testRoundTimeout
			switch condition {
			case "healthy":
				expectedErr, expectedDuration = nil, (photoCount-1)*testRoundTimeout
				f.renewFor(granted, expectedDuration)
				f.completeDrawing(granted)
			case "stalled":
				expectedDuration = photoCount * testRoundTimeout
				f.renewFor(granted, time.Hour)
			case "cancelled":
				expectedErr = context.Canceled
				cancel()
				f.renewFor(granted, time.Hour)
			}
			require.ErrorIs(t, <-results, expectedErr, condition)
			require.InDelta(t, expectedDuration.Seconds(), time.Since(start).Seconds(), 2, condition)
		})
	}
}

func TestNonFinitePreviewIsIgnored(t *testing.T) {
	testWithTrainer(t, func(t *testing.T, f *fixture) {
		leases, previews := f.startPoll(false), make(chan *apiv1.GeneratorResult, 1)
		task := &apiv1.GeneratorTask{Shared: make([]float32, 3), Members: []*apiv1.MemberStyle{{Row: make([]float32, 3)}}}
		go func() {
			_, _, _ = f.Execute(t.Context(), &apiv1.TrainingTask{Generator: task},
				func(progress *apiv1.GeneratorResult) { previews <- progress }, nil)
		}()
		granted := <-leases
		for _, value := range []float32{1, float32(math.Inf(1))} {
			encoded, err := safetensors.EncodeTensors([]model.NamedTensor{newTensor("weight", nil, value)}, nil)
			require.NoError(t, err)
			f.broker.RenewLease(t.Context(), f.getHolder(), &apiv1.RenewLeaseRequest{
				LeaseId: granted.GetId(), Progress: &apiv1.GeneratorResult{Generator: encoded, CompletedFraction: 0.5},
			})
			preview := <-previews
			require.Equal(t, value == 1, len(preview.GetGenerator()) > 0)
			require.InDelta(t, 0.5, preview.GetCompletedFraction(), 0)
		}
	})
}
