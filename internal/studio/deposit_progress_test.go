package studio

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

func markAsRefresh(request *apiv1.MixRequest) { request.IsRefresh = true }

// preparePairs returns a function that adds one of count pairs to the default style.
func (s *depositScenario) preparePairs(count int) (addPair func() error) {
	prepared, addedCount := s.t.TempDir(), 0
	writeStyle(s.t, prepared, 3, count)
	return func() error {
		for _, side := range []string{"sketches", "photos"} {
			paths, err := filepath.Glob(filepath.Join(prepared, side, "*"))
			if len(paths) == 0 {
				return fmt.Errorf("all %d pairs have been added: %w", count, err)
			}
			if err := os.Rename(paths[0], filepath.Join(s.directory, side, fmt.Sprint("added-", addedCount, filepath.Ext(paths[0])))); err != nil {
				return err
			}
		}
		addedCount++
		return nil
	}
}

func (s *depositScenario) waitForPublishedRevision(viewer *bareRequester) {
	coordinatortest.WaitUntil(s.t, "a revision is published", func() bool {
		catalog, err := viewer.ListPartners(s.owner.ctx)
		published := catalog.GetPartners()[0].GetProfile().GetStyles()
		return err == nil && len(published) > 0 && published[0].GetRevision() != 0
	})
}

func TestRefreshHasThePairsThatAnOnlinePartnerHasNotImported(t *testing.T) {
	s := newDepositScenario(t)
	requester, addPair := s.addRequester("b"), s.preparePairs(1)
	startAgents(s.owner)
	oldRevision := s.waitForDeposit("", 1).GetRevision()
	s.waitForPublishedRevision(requester)
	require.Equal(t, oldRevision, requester.requireHead(requester.createMix("", markAsRefresh)).GetDeposit().GetStyleRevision())
	require.NoError(t, addPair())
	require.NotEqual(t, oldRevision, requester.requireHead(requester.createMix("", markAsRefresh)).GetDeposit().GetStyleRevision())
}

func TestRefreshEndsAlthoughEachTrainingLacksALaterPair(t *testing.T) {
	for _, allowsOfflineUse := range []bool{true, false} {
		t.Run(fmt.Sprint("offline use ", allowsOfflineUse), func(t *testing.T) {
			s := newDepositScenario(t)
			requester, addPair, pretrain := s.addRequester("b"), s.preparePairs(40), s.owner.config.Models[0].Pretrain
			// Each update lasts until the test has seen the import of a further pair.
			started, released := make(chan struct{}), make(chan struct{})
			s.owner.config.SlotCount = 2
			s.owner.config.Models[0].Pretrain = func(
				ctx context.Context, pairs *dataset.Pairs, task *apiv1.PretrainTask, report func(*apiv1.PretrainProgress),
			) (*apiv1.PretrainResult, error) {
				if pairs.GetCount() > ownerPairCount {
					select {
					case started <- struct{}{}:
						<-released
					case <-ctx.Done():
					}
				}
				return pretrain(ctx, pairs, task, report)
			}
			startAgents(s.owner)
			s.waitForDeposit("", 1)
			callAgent(s.owner, s.owner.api.UpdatePolicy, &apiv1.StudioPolicy{StyleOfflineUse: map[string]bool{"": allowsOfflineUse}})
			require.NoError(t, addPair())
			var refresh *apiv1.Mix
			coordinatortest.WaitUntil(t, "the refresh has its version", func() bool {
				select {
				case <-started:
					defer func() { released <- struct{}{} }()
					revision := s.owner.agent.compute.Styles.GetRevision("")
					require.NoError(t, addPair())
					coordinatortest.WaitUntil(t, "the pair's revision is published", func() bool {
						catalog, err := requester.ListPartners(s.owner.ctx)
						latest := s.owner.agent.compute.Styles.GetRevision("")
						return err == nil && latest != revision && catalog.GetPartners()[0].GetProfile().GetStyles()[0].GetRevision() == latest
					})
					if refresh == nil {
						refresh = requester.createMix("", markAsRefresh)
					}
				default:
				}
				latest, _ := requester.GetMix(s.owner.ctx, refresh.GetSpec().GetNumber())
				return latest.GetStatus().GetVersion() == 1
			})
		})
	}
}

// payloadRecorder calls beforeFirstUpload, and records the digest of each attempt.
type payloadRecorder struct {
	client.NopObserver
	beforeFirstUpload func()
	mutex             sync.Mutex
	digests           [][]byte
}

func (r *payloadRecorder) ObserveUploadStart(_ *apiv1.DeltaHeader, payload []byte) {
	r.beforeFirstUpload()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.digests = append(r.digests, model.Digest(payload))
}

func TestCommitDuringTheUploadOfADepositSealsNoOther(t *testing.T) {
	for name, test := range map[string]struct {
		commit       func(*depositScenario)
		attemptCount int
	}{
		"widening": {func(s *depositScenario) { s.owner.setSharing(&apiv1.Sharing{Studios: []string{"b", "x", "y"}}) }, 1},
		"restriction": {func(s *depositScenario) {
			require.NoError(s.t, s.owner.agent.decisions.Restrict(&policypb.Record{WithdrawnStyles: []string{""}}))
		}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			s := newDepositScenario(t)
			requester, firstTraining, upload := s.addRequester("b"), newBarrier(), newBarrier()
			recorder, pretrain := &payloadRecorder{beforeFirstUpload: func() { _ = upload.waitUntilOpen(s.owner.ctx) }}, s.owner.config.Models[0].Pretrain
			s.owner.config.Observer = recorder
			s.owner.config.Models[0].Pretrain = func(
				ctx context.Context, pairs *dataset.Pairs, task *apiv1.PretrainTask, report func(*apiv1.PretrainProgress),
			) (*apiv1.PretrainResult, error) {
				_ = firstTraining.waitUntilOpen(ctx)
				return pretrain(ctx, pairs, task, report)
			}
			s.owner.startAgent()
			firstTraining.waitUntilReached(t)
			coordinatortest.WaitUntil(t, "the agent is synchronized", func() bool { return s.owner.agent.decisions.GetPolicy().IsSynchronized })
			s.owner.setSharing(&apiv1.Sharing{Studios: []string{"b", "x"}})
			require.True(t, s.owner.agent.decisions.WaitForConfirmation(s.owner.ctx))
			close(firstTraining.opened)
			upload.waitUntilReached(t)
			test.commit(s)
			require.True(t, s.owner.agent.decisions.WaitForConfirmation(s.owner.ctx))
			close(upload.opened)
			digest := requester.requireHead(requester.createMix("")).GetDeposit().GetDigest()
			recorder.mutex.Lock()
			defer recorder.mutex.Unlock()
			require.Len(t, recorder.digests, test.attemptCount)
			require.Equal(t, digest, recorder.digests[0])
		})
	}
}

func TestAgentIsNotReadyBeforeTheDepositOfAPartnersSmallerModel(t *testing.T) {
	s := newDepositScenario(t)
	small, blocker := s.owner.config.Models[0], newBarrier()
	large, manifest := small, small.Definition.GetManifest().CloneVT()
	manifest.Name, large.ImageSize = "large", 2*testImageSize
	var err error
	large.Definition, err = model.NewModel(manifest, make([]float32, 8), make([]float32, 8))
	require.NoError(t, err)
	require.NoError(t, s.cluster.Admin.RegisterModel(s.owner.ctx, large.Definition))
	small.Pretrain = func(
		ctx context.Context, pairs *dataset.Pairs, task *apiv1.PretrainTask, report func(*apiv1.PretrainProgress),
	) (*apiv1.PretrainResult, error) {
		_ = blocker.waitUntilOpen(ctx)
		return large.Pretrain(ctx, pairs, task, report)
	}
	directory := t.TempDir()
	require.NoError(t, dataset.WritePairs(directory, simdata.NewDrawnSource(0, 1, ownerPairCount)[""].RenderPairs(large.ImageSize)))
	s.owner.config.Data, s.owner.config.Models = styles.DirectorySource(directory), []Model{small, large}
	requester := s.addRequester("b")
	profile := &apiv1.StudioProfile{HeadKey: requester.keyring.GetPublicKey(), Styles: []*apiv1.StyleProfile{{ImageSize: testImageSize}}}
	require.NoError(t, requester.SetProfile(s.owner.ctx, profile))
	s.owner.startAgent()
	s.waitForDeposit("", 1)
	blocker.waitUntilReached(t)
	require.False(t, s.owner.getStatus().GetIsReady())
	close(blocker.opened)
	coordinatortest.WaitUntil(t, "the agent is ready", func() bool { return s.owner.getStatus().GetIsReady() })
	s.owner.stopAgent()
	requester.requireHead(requester.createMix(""))
}

func TestPartnerDepositsForTheImageSizeOfAPrivateStyle(t *testing.T) {
	_, studios := enrollLearningStudios(t, 2)
	startAndDeposit(studios...)
	requester, partner := studios[0], studios[1]
	requester.setSharing(&apiv1.Sharing{})
	coordinatortest.WaitUntil(t, "the profile has no style", func() bool {
		catalog, err := requester.agent.client.ListPartners(requester.ctx)
		return err == nil && catalog.GetProfile() != nil && len(catalog.GetProfile().GetStyles()) == 0
	})
	listed, err := partner.agent.client.ListDeposits(partner.ctx)
	require.NoError(t, err)
	require.Equal(t, []uint32{testImageSize}, listed.GetImageSizes())
	catalog, err := partner.agent.client.ListPartners(partner.ctx)
	require.NoError(t, err)
	require.Empty(t, catalog.GetPartners()[0].GetProfile().GetPrivateImageSizes())
}

func TestAgentIsNotReadyWhileItsDepositIsRefused(t *testing.T) {
	s := newDepositScenario(t)
	s.addRequester("b")
	startAgents(s.owner)
	s.waitForDeposit("", 1)
	_, err := s.cluster.Admin.InviteAgain(s.owner.ctx, "a", time.Hour)
	require.NoError(t, err)
	coordinatortest.WaitUntil(t, "the status names the invitation", func() bool {
		return strings.Contains(s.owner.getStatus().GetProblem(), "has an invitation")
	})
	require.False(t, s.owner.getStatus().GetIsReady())
}

func TestOwnerSeesWhyAMixGetsNoDeposit(t *testing.T) {
	s := newDepositScenario(t)
	requester := s.addRequester("b")
	s.owner.config.Models[0].NewDepositTrainer = newMisshapenDepositor
	s.owner.startAgent()
	coordinatortest.WaitUntil(t, "the agent is synchronized", func() bool { return s.owner.agent.decisions.GetPolicy().IsSynchronized })
	callAgent(s.owner, s.owner.api.UpdatePolicy, &apiv1.StudioPolicy{StyleOfflineUse: map[string]bool{"": false}})
	number := requester.createMix("").GetSpec().GetNumber()
	coordinatortest.WaitUntil(t, "the status names the mix", func() bool {
		return strings.Contains(s.owner.getStatus().GetProblem(), fmt.Sprint("cannot deposit the default style for mix ", number))
	})
	_, err := requester.CancelMix(s.owner.ctx, number)
	require.NoError(t, err)
	coordinatortest.WaitUntil(t, "the problem has ended", func() bool { return s.owner.getStatus().GetProblem() == "" })
}

// misshapenDepositor has a deposit that cannot be encoded.
type misshapenDepositor struct{ training.DepositTrainer }

func newMisshapenDepositor([]byte) (training.DepositTrainer, error) { return misshapenDepositor{}, nil }

func (misshapenDepositor) GetDeposit() training.Deposit { return training.Deposit{Trunk: []float32{1}} }
