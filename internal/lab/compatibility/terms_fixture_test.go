package compatibility

// This file has the fixtures of a mix of deposits under terms, with the credits, the agents' reports and the caches of a data directory.

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"flag"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/importing"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

var newTermsFixtureFlag = flag.String("new-terms-fixture", "", "write this release's data to testdata/terms/`NAME`.zip, which must not exist")

const (
	termsFixtureDirectory = "testdata/terms"
	// pairsDirectory is the partner's data directory.
	pairsDirectory = "pairs"
	// The partner has withdrawn the style of the mix withdrawnMixID, which ends its use. finishedMixID predates the terms.
	withdrawnMixID = "withdrawn"
	fixtureRelease = "fixture-release"
)

var (
	fixtureTerms  = &apiv1.Terms{ForbidsExport: true, MaxSharePercent: 30, EndsWithWithdrawal: true}
	fixtureBlend  = []*apiv1.StudioWeight{{Studio: studioIDs[0], Weight: 0.75}, {Studio: studioIDs[1], Weight: 0.25}}
	fixtureCredit = admin.StyleUsage{Studio: studioIDs[1], Partner: studioIDs[0], MixCount: 2, SketchCount: 0.25, ExportCount: 1}
)

func getDepositModel() studio.Model {
	models := gan.ListTestModels()
	return models[slices.IndexFunc(models, studio.Model.UsesDeposits)]
}

func (n *runningNode) getDepositorConfig(directory string, studioIndex int) studio.Config {
	config := n.getAgentConfig(directory, studioIndex)
	config.Models, config.Release, config.Data = []studio.Model{getDepositModel()}, fixtureRelease, simdata.NewDrawnSource(1, 0, dataset.MinPairCount)
	if studioIndex > 0 {
		config.Data = styles.DirectorySource(filepath.Join(directory, pairsDirectory))
	}
	return config
}

func (n *runningNode) listCredits() []admin.StyleUsage {
	credits, err := n.admin.SumStyleUsage(coordinatortest.NewContext(n.t), time.UnixMilli(0), time.Time{}, coordinatortest.Timeout)
	require.NoError(n.t, err)
	return credits
}

// listStudios returns the partner first.
func (n *runningNode) listStudios() []*apiv1.Studio {
	overview, err := n.admin.GetOverview(coordinatortest.NewContext(n.t))
	require.NoError(n.t, err)
	return overview.GetStudios()
}

func drawBlend(t *testing.T, agent *studiotest.Agent, mixID string, photo []byte) error {
	_, err := agent.Draw(t.Context(), connect.NewRequest(&apiv1.DrawRequest{Mix: mixID, Photos: [][]byte{photo}, Weights: fixtureBlend}))
	return err
}

func TestWriteNewTermsFixture(t *testing.T) {
	if *newTermsFixtureFlag == "" {
		t.Skip("needs -new-terms-fixture")
	}
	directory := runUntilKilled(t, runTermsConsortium)
	require.NoError(t, os.RemoveAll(styles.GetBaseDirectory(filepath.Join(directory, studioIDs[0]))))                                // One suffices.
	require.NoError(t, os.Remove(filepath.Join(pki.GetStateDirectory(filepath.Join(directory, studioIDs[1])), "data-directory-v1"))) // It has a path.
	writeFixture(t, directory, filepath.Join(termsFixtureDirectory, *newTermsFixtureFlag+".zip"))
}

func runTermsConsortium(t *testing.T, directory string) {
	_, err := admin.InitCluster(directory, []pki.Node{node})
	require.NoError(t, err)
	pairs := simdata.NewDrawnSource(1, 1, dataset.MinPairCount)[pairfiles.DefaultStyle].RenderPairs(getDepositModel().ImageSize)
	require.NoError(t, dataset.WritePairs(filepath.Join(directory, pairsDirectory), pairs))
	running := startNode(t, directory, getDepositModel().Definition)
	var agents []*studiotest.Agent
	for index := range studioIDs {
		running.enrollWithConstantKeys(directory, index)
		agents = append(agents, studiotest.StartAgent(t, running.getDepositorConfig(directory, index)))
	}
	requester, partner := agents[0], agents[1]
	completeMix := func(id string) {
		studiotest.CallMethod(t, requester.CreateMix, &apiv1.CreateLocalMixRequest{Id: id, Weights: fixtureBlend})
		requester.RequireFinalState(id, apiv1.MixState_MIX_STATE_COMPLETE)
	}
	setSharing := func(sharing *apiv1.Sharing) {
		require.True(t, studiotest.CallMethod(t, partner.SetSharing, &apiv1.SetLocalSharingRequest{Sharing: sharing}).GetIsConfirmed())
	}
	completeMix(finishedMixID)
	photo := writePhoto(t, directory)
	require.NoError(t, os.WriteFile(filepath.Join(directory, expectedSketchFile), drawSketch(t, requester, finishedMixID, photo), 0o644))
	studiotest.CallMethod(t, requester.ExportGenerator, &apiv1.ExportGeneratorRequest{Mix: finishedMixID})
	setSharing(&apiv1.Sharing{Studios: studioIDs, Terms: fixtureTerms})
	completeMix(withdrawnMixID)
	setSharing(&apiv1.Sharing{})
	var withdrawn *apiv1.LocalMix
	coordinatortest.WaitUntil(t, "the use has ended, and the coordinator has the reports", func() bool {
		withdrawn = studiotest.CallMethod(t, requester.GetMix, &apiv1.MixSelector{Mix: withdrawnMixID})
		return withdrawn.GetStyles()[1].GetIsWithdrawn() && slices.Equal(running.listCredits(), []admin.StyleUsage{fixtureCredit}) &&
			!slices.ContainsFunc(running.listStudios(), func(listed *apiv1.Studio) bool { return listed.GetAgent().GetReport() == nil })
	})
	require.NoError(t, os.WriteFile(filepath.Join(directory, expectedMixFile), []byte(protojson.Format(withdrawn)), 0o644))
	coordinatortest.WaitUntil(t, "the fingerprints are stored", func() bool {
		_, err := os.Stat(getFingerprintPath(filepath.Join(directory, studioIDs[1])))
		return err == nil
	})
}

func getFingerprintPath(home string) string {
	return filepath.Join(pki.GetStateDirectory(home), "fingerprints-v1")
}

func TestKilledNodeKeepsTermsCreditsAndReports(t *testing.T) {
	runOnFixturesIn(t, termsFixtureDirectory, func(t *testing.T, f *fixture) {
		running := startNode(t, f.directory)
		require.Equal(t, []admin.StyleUsage{fixtureCredit}, running.listCredits())
		studios := running.listStudios()
		requireMessage(t, fixtureTerms, studios[0].GetSharing().GetTerms())
		for _, listed := range studios {
			require.Equal(t, fixtureRelease, listed.GetAgent().GetReport().GetRelease())
		}
		mixes, err := running.admin.ListMixes(coordinatortest.NewContext(t), 0)
		require.NoError(t, err)
		require.Len(t, mixes, 2)
		requireMessage(t, readMessage(f, expectedMixFile, &apiv1.LocalMix{}).GetMix().GetSpec(), mixes[1].GetSpec())
	})
}

func TestKilledHolderKeepsTermsAndCountsOffline(t *testing.T) {
	runOnFixturesIn(t, termsFixtureDirectory, func(t *testing.T, f *fixture) {
		tables, err := records.Open(f.getPath(studioIDs[0]), slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		counts, _, err := records.NewMessageTable[*apiv1.ReportUseRequest]("partner-style-uses").Get(tables, studioIDs[1])
		require.NoError(t, errors.Join(err, tables.Close()))
		require.Len(t, counts.GetUses(), 1)
		require.Equal(t, fixtureCredit.ExportCount, counts.GetUses()[0].GetExportCount())

		running, photo := startNode(t, f.directory), f.readFile(photoFile)
		f.enrollAgain(running, 0)
		running.stopNode()
		f.assignStore(f.getPath(studioIDs[0]))
		requester := studiotest.StartHome(t, running.getDepositorConfig(f.directory, 0))
		require.ErrorContains(t, drawBlend(t, requester, withdrawnMixID, photo), "no longer shared")
		_, err = requester.ExportGenerator(t.Context(), connect.NewRequest(&apiv1.ExportGeneratorRequest{Mix: withdrawnMixID}))
		require.ErrorContains(t, err, "does not allow the export")
		requireMessage(t, fixtureTerms, studiotest.CallMethod(t, requester.GetMix, &apiv1.MixSelector{Mix: withdrawnMixID}).GetStyles()[1].GetTerms())
		f.requireSketch(requester)
	})
}

// readCachedImages returns the values of the data set cache, whose keys depend on the files' times.
func readCachedImages(t *testing.T, home string) (images []*importing.Image) {
	directory := filepath.Join(pki.GetStateDirectory(home), "images")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		fields := strings.Split(entry.Name(), "-")
		key, err := hex.DecodeString(fields[1])
		require.NoError(t, err)
		request := importing.Request{Size: getDepositModel().ImageSize, IsSketch: fields[2] == "sketch"}
		cached := importing.NewCache(directory).ReadImage(request, importing.VersionKey(key))
		require.NotNil(t, cached, entry.Name())
		images = append(images, cached)
	}
	return images
}

func importImages(t *testing.T, directory string) (images []*importing.Image) {
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*.png"))
	require.NoError(t, err)
	require.Len(t, paths, 2*dataset.MinPairCount)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		request := importing.Request{Size: getDepositModel().ImageSize, IsSketch: filepath.Base(filepath.Dir(path)) == "sketches"}
		imported, err := request.ImportContent(t.Context(), io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))))
		require.NoError(t, err)
		images = append(images, imported)
	}
	return images
}

func TestKilledOwnerKeepsItsTermsAndCaches(t *testing.T) {
	runOnFixturesIn(t, termsFixtureDirectory, func(t *testing.T, f *fixture) {
		home := f.getPath(studioIDs[1])
		fingerprints, err := blobfile.Read(getFingerprintPath(home))
		require.NoError(t, err)
		require.InEpsilon(t, len(fingerprints), len(pairfiles.DecodeFingerprints(fingerprints).Encode()), 0.01) // Gob's type IDs vary.
		require.ElementsMatch(t, importImages(t, f.getPath(pairsDirectory)), readCachedImages(t, home))

		running := startNode(t, f.directory)
		f.enrollAgain(running, 1)
		config := running.getDepositorConfig(f.directory, 1)
		config.Models[0].Pretrain = func(context.Context, *dataset.Pairs, *apiv1.PretrainTask, func(*apiv1.PretrainProgress)) (*apiv1.PretrainResult, error) {
			t.Error("the one-time training runs again")
			return nil, errors.ErrUnsupported
		}
		partner := f.startEnrolledAgent(config)
		status := studiotest.CallMethod(t, partner.GetStatus, &apiv1.GetAgentStatusRequest{})
		requireMessage(t, fixtureTerms, status.GetSharing().GetTerms())
		require.EqualValues(t, dataset.MinPairCount, status.GetStyles()[0].GetTrainedPairCount())
		require.Equal(t, readMessage(f, expectedMixFile, &apiv1.LocalMix{}).GetStyles()[1].GetRevision(), status.GetStyles()[0].GetRevision())
	})
}
