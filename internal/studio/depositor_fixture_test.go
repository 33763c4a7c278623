package studio

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// ownerPairCount leaves a style usable after a pair is deleted.
const ownerPairCount = dataset.MinPairCount + 1

// constantDepositor trains nothing but its deposit.
type constantDepositor struct{ training.DepositTrainer }

func (constantDepositor) GetDeposit() training.Deposit {
	return training.Deposit{Trunk: slices.Repeat([]float32{1}, 8), Head: slices.Repeat([]float32{2}, 8)}
}

// depositScenario has the real agent of studio "a", which shares its default style with all, and requesters that are bare clients.
// They thus see whatever the coordinator would give to any requester.
type depositScenario struct {
	t         *testing.T
	cluster   *coordinatortest.Cluster
	owner     *testStudio
	directory string
	layout    *model.Layout
	mixCount  int
}

// bareRequester is a studio without an agent.
type bareRequester struct {
	*client.Client
	scenario *depositScenario
	studio   string
	keyring  *sealing.Keyring
}

func newDepositScenario(t *testing.T) *depositScenario {
	manifest := newTestModel(t, testModelName, time.Hour).GetManifest()
	manifest.Phases[0].RoundCount, manifest.Phases[1].RoundCount = 1, 1
	definition, err := model.NewModel(manifest, make([]float32, 8), make([]float32, 8))
	require.NoError(t, err)
	cluster, studios := enrollStudios(t, 1, definition)
	s := &depositScenario{t: t, cluster: cluster, owner: studios[0], directory: t.TempDir()}
	s.layout, err = model.NewLayout(definition)
	require.NoError(t, err)
	writeStyle(t, s.directory, 1, ownerPairCount)
	s.owner.config.Data, s.owner.config.Models[0].NewTrainer = styles.DirectorySource(s.directory), nil
	s.owner.config.Models[0].NewDepositTrainer = func([]byte) (training.DepositTrainer, error) { return constantDepositor{}, nil }
	return s
}

// addRequester enrolls a studio, or enrolls it again with a new key.
func (s *depositScenario) addRequester(studio string) *bareRequester {
	enrolled := s.cluster.EnrollStudio(studio)
	keyring, err := sealing.OpenKeyring(enrolled.Home)
	require.NoError(s.t, err)
	requester := &bareRequester{Client: enrolled.NewClient(s.t), scenario: s, studio: studio, keyring: keyring}
	require.NoError(s.t, requester.SetProfile(s.owner.ctx, &apiv1.StudioProfile{HeadKey: keyring.GetPublicKey()}))
	require.NoError(s.t, requester.SetSharing(s.owner.ctx, &apiv1.Sharing{})) // A private requester needs no deposit of its own.
	ctx, cancel := context.WithCancel(context.Background())
	var session sync.WaitGroup
	session.Go(func() { _ = requester.RunSession(ctx, requester) }) // A mix commits only while its requester is online.
	s.t.Cleanup(session.Wait)
	s.t.Cleanup(cancel)
	return requester
}

func (*bareRequester) ListKnownMixes() []client.KnownMix { return nil }
func (*bareRequester) HandleEvent(client.Event)          {}
func (*bareRequester) HandleSynchronized([]uint64)       {}
func (*bareRequester) HandleDisconnect(error)            {}

// addChildStyle adds the style "anna", which is shared with all and whose training starts from the default style.
func (s *depositScenario) addChildStyle() {
	writeStyle(s.t, filepath.Join(s.directory, dataset.StylesDirectory, "anna"), 2, ownerPairCount)
	s.owner.waitForBase("anna", ownerPairCount, hasSourceCount(2))
	callAgent(s.owner, s.owner.api.SetSharing, &apiv1.SetLocalSharingRequest{Style: "anna", Sharing: &apiv1.Sharing{IsSharedWithAll: true}})
}

// waitForDeposit returns the style's standing deposit once it is current and has keyCount keys.
func (s *depositScenario) waitForDeposit(style string, keyCount int) (found *apiv1.StyleDeposit) {
	s.t.Helper()
	coordinatortest.WaitUntil(s.t, fmt.Sprintf("style %q has a deposit with %d keys", style, keyCount), func() bool {
		return slices.ContainsFunc(s.owner.getStatus().GetDeposits(), func(listed *apiv1.StyleDeposit) bool {
			found = listed
			return listed.GetStyle() == style && listed.GetIsCurrent() && int(listed.GetKeyCount()) == keyCount
		})
	})
	return found
}

// listUploads returns the headers of the deposits in the owner's ledger.
func (s *depositScenario) listUploads() (headers []*apiv1.DepositHeader) {
	require.NoError(s.t, s.owner.agent.store.VisitLedger(0, func(entry *apiv1.LedgerEntry) error {
		if entry.GetDeposit() != nil {
			headers = append(headers, entry.GetDeposit())
		}
		return nil
	}))
	return headers
}

func (r *bareRequester) requestMix(style string, modify ...func(*apiv1.MixRequest)) (*apiv1.Mix, error) {
	r.scenario.mixCount++
	request := &apiv1.MixRequest{
		Id: fmt.Sprint("mix-", r.scenario.mixCount), Model: testModelName, HeadKey: r.keyring.GetPublicKey(),
		Cohort:                 []*apiv1.Share{{Studio: r.studio, WeightPpm: 1}, {Studio: "a", Style: style, WeightPpm: 1}},
		AllowsPrivateRequester: true, UsesDeposits: true,
	}
	for _, apply := range modify {
		apply(request)
	}
	return r.CreateMix(r.scenario.owner.ctx, request)
}

func (r *bareRequester) createMix(style string, modify ...func(*apiv1.MixRequest)) *apiv1.Mix {
	mix, err := r.requestMix(style, modify...)
	require.NoError(r.scenario.t, err)
	return mix
}

// requireHead waits for the mix's version, checks that the owner's head opens, and returns the download.
func (r *bareRequester) requireHead(mix *apiv1.Mix) *apiv1.GetDepositResponse {
	t, ctx, number := r.scenario.t, r.scenario.owner.ctx, mix.GetSpec().GetNumber()
	t.Helper()
	coordinatortest.WaitUntil(t, "the mix has its version", func() bool {
		latest, err := r.GetMix(ctx, number)
		return err == nil && latest.GetStatus().GetVersion() == 1
	})
	response, err := r.downloadDeposit(mix)
	require.NoError(t, err)
	plaintext, err := r.keyring.OpenDepositHead(mix.GetSpec(), 1, response)
	require.NoError(t, err)
	head, err := r.scenario.layout.DecodeHead(plaintext)
	require.NoError(t, err)
	require.InDelta(t, 2, head.Weights[0], 0.1)
	return response
}

func (r *bareRequester) downloadDeposit(mix *apiv1.Mix) (*apiv1.GetDepositResponse, error) {
	return r.GetDeposit(r.scenario.owner.ctx, mix.GetSpec().GetNumber(), 1)
}

func requireNeed(t *testing.T, mix *apiv1.Mix, expected apiv1.DepositNeed) {
	t.Helper()
	require.Equal(t, expected, mix.GetStatus().GetMembers()[1].GetDepositNeed())
}

func (r *bareRequester) completeMix(mix *apiv1.Mix) {
	_, err := r.CompleteMix(r.scenario.owner.ctx, &apiv1.CompleteMixRequest{Mix: mix.GetSpec().GetNumber(), Version: 1, MemberCount: 2})
	require.NoError(r.scenario.t, err)
}
