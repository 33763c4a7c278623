package terms_test

// These tests run real agents through each way in which a home or the cluster is replaced.

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/standby"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

const (
	pairCount = dataset.MinPairCount
	// movedPairCount pairs of the private style "client" move to the default style, which holds them back.
	movedPairCount = 2
)

var strictTerms = &apiv1.Terms{ForbidsExport: true, MaxSharePercent: 30, EndsWithWithdrawal: true}

// testStudio embeds the home that runs its agent.
type testStudio struct {
	*studiotest.Agent
	t       *testing.T
	name    string
	cluster *coordinatortest.Cluster
	config  studio.Config
	photo   []byte
}

// startStudios returns once each studio is ready. Each has a shared default style.
func startStudios(t *testing.T, names ...string) (studios []*testStudio) {
	t.Parallel()
	models := gan.ListTestModels()
	model := models[slices.IndexFunc(models, studio.Model.UsesDeposits)]
	cluster := coordinatortest.StartCluster(t, 1, model.Definition)
	for index, name := range names {
		config := studio.Config{Home: cluster.EnrollStudio(name).Home, DataDirectory: t.TempDir(), SlotCount: 1, Models: []studio.Model{model}}
		require.NoError(t, dataset.WritePairs(config.DataDirectory, simdata.NewDrawnSource(1, index, pairCount)[""].RenderPairs(model.ImageSize)))
		started := &testStudio{t: t, name: name, cluster: cluster, config: config, Agent: studiotest.StartHome(t, config)}
		var err error
		started.photo, err = os.ReadFile(started.listFiles("photos")[0])
		require.NoError(t, err)
		studios = append(studios, started)
	}
	for _, started := range studios {
		started.WaitUntilReady()
	}
	return studios
}

func (s *testStudio) listFiles(directory string) []string {
	paths, err := filepath.Glob(filepath.Join(s.config.DataDirectory, directory, "*"))
	require.NoError(s.t, err)
	return paths
}

func (s *testStudio) startHome(home string) {
	s.config.Home = home
	s.Agent = studiotest.StartHome(s.t, s.config)
}

func (s *testStudio) waitForSession() {
	s.WaitForStatus("the agent is connected", func(status *apiv1.AgentStatus) bool {
		return status.GetIsConnected() && !status.GetHasUnconfirmedRestriction()
	})
}

func (s *testStudio) joinAgain(home string) {
	ctx := coordinatortest.NewContext(s.t)
	invitation, err := s.cluster.Admin.InviteAgain(ctx, s.name, time.Hour)
	require.NoError(s.t, err)
	_, _, err = studio.Join(ctx, studio.JoinRequest{
		JoinRequest:       enrollment.JoinRequest{Token: invitation.Token, Home: home, Sharing: &apiv1.Sharing{IsSharedWithAll: true}},
		ReportEndedTokens: func() {},
	})
	require.NoError(s.t, err)
}

// backUpHome returns a function that stops the agent, and returns a new home with the backup.
func (s *testStudio) backUpHome() (restoreHome func() string) {
	s.Stop()
	archive := studiotest.WriteArchive(s.t, s.config.Home)
	s.startHome(s.config.Home)
	s.waitForSession()
	return func() string {
		s.Stop()
		home := s.t.TempDir()
		_, err := backup.RestoreArchive(bytes.NewReader(archive), home)
		require.NoError(s.t, err)
		return home
	}
}

// startStandby returns once the standby is in sync.
func (s *testStudio) startStandby() (*studiotest.Agent, studio.Config) {
	config := s.config
	config.Home = s.JoinStandby(config.DataDirectory)
	running := studiotest.StartHome(s.t, config)
	s.WaitForStandby()
	return running, config
}

// recovery takes the copy from which the returned function recovers.
type recovery func(*testStudio) (recoverFromCopy func())

func prepareRestore(s *testStudio) func() {
	restoreHome := s.backUpHome()
	return func() { s.startHome(restoreHome()) }
}

func prepareRestoreAndJoin(s *testStudio) func() {
	restoreHome := s.backUpHome()
	return func() {
		home := restoreHome()
		s.joinAgain(home)
		s.startHome(home)
	}
}

func prepareJoin(s *testStudio) func() {
	return func() {
		s.Stop()
		home := s.t.TempDir()
		s.joinAgain(home)
		s.startHome(home)
	}
}

func prepareTakeover(s *testStudio) func() {
	successor, config := s.startStandby()
	return func() {
		s.WaitForStandby()
		s.Stop()
		s.Agent, s.config = successor, config
	}
}

func preparePromotion(s *testStudio) func() {
	successor, config := s.startStandby()
	successor.Stop()
	s.WaitForStatus("the standby is out of sync", func(status *apiv1.AgentStatus) bool { return !status.GetStandby().GetIsSynchronized() })
	return func() {
		s.Stop()
		credentials, err := pki.OpenCredentials(config.Home)
		require.NoError(s.t, err)
		home, err := standby.Inspect(standby.Config{Home: config.Home, Credentials: credentials})
		require.NoError(s.t, err)
		defer home.Close()
		var lease *apiv1.AgentLease
		coordinatortest.WaitUntil(s.t, "the lease has expired", func() bool {
			lease = home.Summarize(s.t.Context()).Lease
			return lease.GetIsExpired()
		})
		require.NoError(s.t, home.Promote(s.t.Context(), lease))
		s.startHome(config.Home)
	}
}

func prepareClusterRestore(s *testStudio) func() {
	restoreCluster := prepareClusterRestoreWithoutRoster(s)
	return func() {
		s.cluster.Admin.GetClusterStatus(coordinatortest.NewContext(s.t)) // It stores the roster, which names the styles' holders.
		restoreCluster()
	}
}

func prepareClusterRestoreWithoutRoster(s *testStudio) func() {
	path := filepath.Join(s.t.TempDir(), "backup")
	require.NoError(s.t, s.cluster.Admin.WriteBackup(coordinatortest.NewContext(s.t), path))
	return func() {
		s.cluster.StopNode("node-1")
		s.WaitForStatus("the session has ended", func(status *apiv1.AgentStatus) bool { return !status.GetIsConnected() })
		restored := s.cluster.Nodes[0]
		restored.Name = "restored"
		request := admin.RestoreRequest{BackupPath: path, OutputDirectory: s.cluster.Directory, Nodes: []pki.Node{restored}}
		_, err := s.cluster.Admin.RestoreCluster(coordinatortest.NewContext(s.t), request)
		require.NoError(s.t, err)
		s.cluster.StartNode(restored.Name)
	}
}

// recoveries are those that keep the generators.
var recoveries = map[string]recovery{
	"restore": prepareRestore, "restore and join": prepareRestoreAndJoin, "takeover": prepareTakeover, "promotion": preparePromotion,
	"cluster restore": prepareClusterRestore,
}

// runRecoveries passes the studios "paris" and "lagos" to test.
func runRecoveries(t *testing.T, selected map[string]recovery, test func(t *testing.T, prepare recovery, paris, lagos *testStudio)) {
	t.Parallel()
	for name, prepare := range selected {
		t.Run(name, func(t *testing.T) {
			studios := startStudios(t, "paris", "lagos")
			test(t, prepare, studios[0], studios[1])
		})
	}
}

func (s *testStudio) shareUnder(isShared bool, terms *apiv1.Terms) {
	studiotest.CallMethod(s.t, s.SetSharing, &apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{IsSharedWithAll: isShared, Terms: terms}})
	s.waitForSession()
}

func listShares(lagosShare float64) []*apiv1.StudioWeight {
	return []*apiv1.StudioWeight{{Studio: "paris", Weight: 1 - lagosShare}, {Studio: "lagos", Weight: lagosShare}}
}

func (s *testStudio) completeMix(id string, weights []*apiv1.StudioWeight) {
	studiotest.CallMethod(s.t, s.CreateMix, &apiv1.CreateLocalMixRequest{Id: id, Weights: weights})
	s.RequireFinalState(id, apiv1.MixState_MIX_STATE_COMPLETE)
}

// drawPhoto returns nil if the terms forbid the sketch.
func (s *testStudio) drawPhoto(mix string, weights []*apiv1.StudioWeight) []byte {
	response, err := s.Draw(s.t.Context(), connect.NewRequest(&apiv1.DrawRequest{Mix: mix, Photos: [][]byte{s.photo}, Weights: weights}))
	if err != nil {
		require.Equal(s.t, apiv1.RefusalCode_REFUSAL_CODE_TERMS, rpc.DecodeRefusal(err).GetCode(), err)
		return nil
	}
	require.Empty(s.t, response.Msg.GetSketches()[0].GetError())
	return response.Msg.GetSketches()[0].GetPng()
}

func (s *testStudio) requireNoExport(mix string) {
	_, err := s.ExportGenerator(s.t.Context(), connect.NewRequest(&apiv1.ExportGeneratorRequest{Mix: mix}))
	require.ErrorContains(s.t, err, "does not allow the export")
}

// getCredit returns nil unless the studio has exactly one credit.
func (s *testStudio) getCredit() *apiv1.Credit {
	response, err := s.ListCredits(s.t.Context(), connect.NewRequest(&apiv1.ListCreditsRequest{}))
	if err != nil || len(response.Msg.GetCredits()) != 1 {
		return nil
	}
	return response.Msg.GetCredits()[0]
}

// waitForCredit returns the studio's only credit, once that has exactly sketchCount sketches.
func (s *testStudio) waitForCredit(sketchCount float64) (credit *apiv1.Credit) {
	s.t.Helper()
	coordinatortest.WaitUntil(s.t, fmt.Sprint("the owner is credited with the sketch count ", sketchCount), func() bool {
		credit = s.getCredit()
		return credit.GetSketchSharePpm() == uint64(sketchCount*apiv1.PartsPerSketch)
	})
	return credit
}

func (s *testStudio) waitForCounts(mixCount, exportCount uint64) {
	s.t.Helper()
	coordinatortest.WaitUntil(s.t, fmt.Sprintf("the owner is credited with %d mixes and %d exports", mixCount, exportCount), func() bool {
		credit := s.getCredit()
		return credit.GetMixCount() == mixCount && credit.GetExportCount() == exportCount
	})
}

func (s *testStudio) waitUntilDrawable(isExpected bool) {
	s.t.Helper()
	coordinatortest.WaitUntil(s.t, fmt.Sprint("the mix's use of lagos is ", isExpected), func() bool {
		return (s.drawPhoto("coats", listShares(0.25)) != nil) == isExpected
	})
}

// holdPairs moves pairs of a new private style into the default style.
func (s *testStudio) holdPairs() {
	private := filepath.Join(dataset.StylesDirectory, "client")
	pairs := simdata.NewDrawnSource(2, 5, pairCount+movedPairCount)[""].RenderPairs(s.config.Models[0].ImageSize)
	require.NoError(s.t, dataset.WritePairs(filepath.Join(s.config.DataDirectory, private), pairs))
	s.WaitForStatus("the private style is imported", func(status *apiv1.AgentStatus) bool {
		return len(status.GetStyles()) == 2 && status.GetStyles()[1].GetPairCount() == pairCount+movedPairCount
	})
	for _, side := range []string{"photos", "sketches"} {
		for _, path := range s.listFiles(filepath.Join(private, side))[:movedPairCount] {
			require.NoError(s.t, os.Rename(path, filepath.Join(s.config.DataDirectory, side, "moved-"+filepath.Base(path))))
		}
	}
	s.WaitForStatus("the pairs are held", func(status *apiv1.AgentStatus) bool {
		problems := status.GetStyles()[0].GetFileProblems()
		return len(problems) == movedPairCount && strings.Contains(problems[1].GetReason(), "held back")
	})
}

func TestOwnerKeepsTermsAndCredits(t *testing.T) {
	selected := maps.Clone(recoveries)
	selected["join"] = prepareJoin
	runRecoveries(t, selected, func(t *testing.T, prepare recovery, paris, lagos *testStudio) {
		recoverFromCopy := prepare(lagos)
		lagos.shareUnder(true, strictTerms)
		paris.completeMix("coats", listShares(0.25))
		paris.drawPhoto("coats", nil)
		lagos.waitForCredit(0.25)
		recoverFromCopy()

		lagos.waitForSession()
		lagos.WaitForStatus("the home has the terms", func(status *apiv1.AgentStatus) bool {
			return status.GetSharing().GetTerms().Describe() == strictTerms.Describe()
		})
		lagos.shareUnder(true, nil) // This confirms a stale home's style, and must keep the terms.
		paris.waitForSession()
		_, err := paris.CreateMix(t.Context(), connect.NewRequest(&apiv1.CreateLocalMixRequest{Weights: listShares(0.5)}))
		require.ErrorContains(t, err, "at most 30%")
		paris.waitUntilDrawable(true)
		lagos.waitForCredit(0.5)
	})
}

func TestHolderKeepsTermsAndCredits(t *testing.T) {
	runRecoveries(t, recoveries, func(t *testing.T, prepare recovery, paris, lagos *testStudio) {
		lagos.shareUnder(true, strictTerms)
		paris.completeMix("coats", listShares(0.25))
		recoverFromCopy := prepare(paris)
		paris.drawPhoto("coats", nil)
		lagos.waitForCredit(0.25)
		recoverFromCopy()

		paris.waitForSession()
		paris.requireNoExport("coats")
		require.Nil(t, paris.drawPhoto("coats", listShares(0.31)))
		paris.waitUntilDrawable(true)
		require.EqualValues(t, 1, lagos.waitForCredit(0.5).GetMixCount())
		lagos.waitForSession()
		lagos.shareUnder(false, nil)
		paris.waitUntilDrawable(false)
	})
}

func TestClusterRestoreKeepsMixAndExportCounts(t *testing.T) {
	selected := map[string]recovery{"known holder": prepareClusterRestore, "unknown holder": prepareClusterRestoreWithoutRoster}
	runRecoveries(t, selected, func(t *testing.T, prepare recovery, paris, lagos *testStudio) {
		restoreCluster := prepare(paris)
		for _, id := range []string{"coats", "skirts"} {
			paris.completeMix(id, listShares(0.25))
		}
		studiotest.CallMethod(t, paris.ExportGenerator, &apiv1.ExportGeneratorRequest{Mix: "coats"})
		studiotest.CallMethod(t, paris.DeleteMix, &apiv1.MixSelector{Mix: "skirts"})
		restoreCluster()

		lagos.waitForCounts(2, 1)
		paris.completeMix("dresses", listShares(0.25))
		paris.Stop()
		paris.startHome(paris.config.Home)
		studiotest.CallMethod(t, paris.ExportGenerator, &apiv1.ExportGeneratorRequest{Mix: "coats"})
		lagos.waitForCounts(3, 2)
	})
}

func TestHolderKeepsAWithdrawalWhileOffline(t *testing.T) {
	selected := map[string]recovery{"restore": prepareRestore, "takeover": prepareTakeover}
	runRecoveries(t, selected, func(t *testing.T, prepare recovery, paris, lagos *testStudio) {
		lagos.shareUnder(true, strictTerms)
		paris.completeMix("coats", listShares(0.25))
		lagos.shareUnder(false, nil)
		paris.waitUntilDrawable(false)
		prepare(paris)()
		paris.waitForSession()
		paris.cluster.StopNode("node-1")
		require.Nil(t, paris.drawPhoto("coats", listShares(0.25)))
	})
}

// A home that has missed the hold knows no more than that the pairs were never shared.
func TestHeldPairsStayOutOfTheSharedStyle(t *testing.T) {
	runRecoveries(t, recoveries, func(t *testing.T, prepare recovery, paris, lagos *testStudio) {
		paris.completeMix("coats", listShares(0.5))
		expected := studiotest.CallMethod(t, paris.GetMix, &apiv1.MixSelector{Mix: "coats"}).GetStyles()[1].GetRevision()
		recoverFromCopy := prepare(lagos)
		lagos.holdPairs()
		lagos.waitForSession()
		recoverFromCopy()

		status := lagos.WaitForStatus("the pairs are scanned", func(status *apiv1.AgentStatus) bool {
			return status.GetIsConnected() && status.GetIsReady() && status.GetStyles()[0].GetFileProblemCount() > 0
		})
		require.EqualValues(t, pairCount, status.GetStyles()[0].GetPairCount())
		require.Equal(t, expected, status.GetStyles()[0].GetRevision())
	})
}

func TestPartialMixKeepsTheLargestShare(t *testing.T) {
	studios := startStudios(t, "paris", "lagos", "milan")
	paris, lagos, milan := studios[0], studios[1], studios[2]
	lagos.shareUnder(true, strictTerms)
	studiotest.CallMethod(t, milan.SetSharing, &apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{IsSharedWithAll: true, RequiresApproval: true}})
	milan.waitForSession()
	studiotest.CallMethod(t, paris.CreateMix, &apiv1.CreateLocalMixRequest{Id: "coats", Weights: []*apiv1.StudioWeight{
		{Studio: "paris", Weight: 0.01}, {Studio: "lagos", Weight: 0.3}, {Studio: "milan", Weight: 0.69},
	}})
	milan.shareUnder(false, nil)
	paris.RequireFinalState("coats", apiv1.MixState_MIX_STATE_PARTIAL)
	paris.requireShownShares(0.7, 0.3)
	limited := paris.drawPhoto("coats", nil)
	require.NotNil(t, limited)
	require.EqualValues(t, 1, lagos.waitForCredit(0.3).GetMixCount())
	require.Equal(t, paris.drawPhoto("coats", listShares(0.3)), limited)
	require.Nil(t, paris.drawPhoto("coats", listShares(0.31)))
	_, err := paris.Draw(t.Context(), connect.NewRequest(&apiv1.DrawRequest{Mix: "coats", Photos: [][]byte{paris.photo}, Weights: []*apiv1.StudioWeight{
		{Studio: "lagos", Weight: 0.3}, {Studio: "milan", Weight: 0.7},
	}}))
	require.ErrorContains(t, err, "has no style of")
	paris.requireNoExport("coats")
	require.Empty(t, studiotest.CallMethod(t, milan.ListCredits, &apiv1.ListCreditsRequest{}).GetCredits())
}

func TestRequestWithoutWeightsFitsTheTerms(t *testing.T) {
	studios := startStudios(t, "paris", "lagos")
	paris, lagos := studios[0], studios[1]
	lagos.shareUnder(true, strictTerms)
	for _, terms := range []*apiv1.Terms{{}, strictTerms} { // The repeated request finds its mix, whatever the present terms are.
		paris.completeMix("coats", []*apiv1.StudioWeight{{Studio: "lagos"}})
		lagos.shareUnder(true, terms)
	}
	paris.requireShownShares(0.7, 0.3)
	lagos.shareUnder(false, nil)
	paris.waitUntilDrawable(false)
	paris.requireShownShares(1, 0)
}

func (s *testStudio) requireShownShares(expected ...float64) {
	var actual []float64
	for _, style := range studiotest.CallMethod(s.t, s.GetMix, &apiv1.MixSelector{Mix: "coats"}).GetGenerator().GetStyles() {
		actual = append(actual, style.GetWeight())
	}
	require.InDeltaSlice(s.t, expected, actual, apiv1.ShareTolerance)
}

func TestRefreshFitsStricterTerms(t *testing.T) {
	studios := startStudios(t, "paris", "lagos")
	paris, lagos := studios[0], studios[1]
	paris.completeMix("earlier", listShares(0.5))
	lagos.shareUnder(true, strictTerms)
	coordinatortest.WaitUntil(t, "the cached catalogue entry has expired", func() bool {
		return studiotest.CallMethod(t, paris.PlanRepeatedMix, &apiv1.RepeatMixRequest{Mix: "earlier"}).GetWeights()[1].GetWeight() < 0.5
	})
	studiotest.CallMethod(t, paris.RepeatMix, &apiv1.RepeatMixRequest{Mix: "earlier", Id: "coats"})
	paris.RequireFinalState("coats", apiv1.MixState_MIX_STATE_COMPLETE)
	paris.requireShownShares(0.7, 0.3)
}

func TestHandoverKeepsTheLatestCredits(t *testing.T) {
	studios := startStudios(t, "paris", "lagos")
	paris, lagos := studios[0], studios[1]
	paris.completeMix("coats", listShares(0.25))
	takeOver := prepareTakeover(paris)
	paris.drawPhoto("coats", nil)
	takeOver()
	lagos.waitForCredit(0.25)
}

func TestCatalogTellsStylesOfOneNameApart(t *testing.T) {
	lagos := startStudios(t, "lagos")[0]
	paris := lagos.cluster.EnrollStudio("paris").NewClient(t)
	for index, path := range lagos.listFiles("photos")[:2] {
		studiotest.CallMethod(t, lagos.DefineStyle, &apiv1.DefineStyleRequest{Name: "capsule", Subdirectories: []string{path}})
		studiotest.CallMethod(t, lagos.SetSharing, &apiv1.SetLocalSharingRequest{Style: "capsule", Sharing: &apiv1.Sharing{IsSharedWithAll: true}})
		coordinatortest.WaitUntil(t, fmt.Sprint("the catalogue has the generation ", index+1), func() bool {
			catalog, err := paris.ListNamedPartners(t.Context(), "lagos")
			require.NoError(t, err)
			styles := catalog.GetPartners()[0].GetProfile().GetStyles()
			return len(styles) == 2 && int(styles[1].GetGeneration()) == index+1
		})
		studiotest.CallMethod(t, lagos.RemoveStyle, &apiv1.RemoveStyleRequest{Name: "capsule", AllowsWiderSharing: true})
	}
}
