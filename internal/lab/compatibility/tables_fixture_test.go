package compatibility

// This file has the fixtures of the tables and files that keep a home's answers across a merge, a restore or a command without an agent.

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio"
	"github.com/sketchmix/sketchmix/internal/studio/credit"
	"github.com/sketchmix/sketchmix/internal/studio/events"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

var newTablesFixtureFlag = flag.String("new-tables-fixture", "", "write this release's data to testdata/tables/`NAME`.zip, which must not exist")

const (
	tablesFixtureDirectory = "testdata/tables"
	fixtureDescription     = "Coats in ink"
	// This holds the partner's ListUses. Its expectedMixFile has a mix that it has vetoed without an agent.
	expectedUsesFile = "expected-uses.json"
)

func (n *runningNode) getTablesConfig(directory string, studioIndex int) studio.Config {
	config := n.getDepositorConfig(directory, studioIndex)
	config.Data = simdata.NewDrawnSource(1, studioIndex, dataset.MinPairCount)
	return config
}

// findReusedMix returns nil if uses has no mix with a reuse.
func findReusedMix(uses *apiv1.ListUsesResponse) *apiv1.Mix {
	for _, listed := range uses.GetMixes() {
		if listed.GetMix().GetUsage().GetReuseCount() > 0 {
			return listed.GetMix()
		}
	}
	return nil
}

func TestWriteNewTablesFixture(t *testing.T) {
	if *newTablesFixtureFlag == "" {
		t.Skip("needs -new-tables-fixture")
	}
	directory := runUntilKilled(t, runTablesConsortium)
	for _, id := range studioIDs { // These files are large, and the terms fixtures have them.
		for _, name := range []string{"bases", "generators", "kept-styles"} {
			require.NoError(t, os.RemoveAll(filepath.Join(pki.GetStateDirectory(filepath.Join(directory, id)), name)))
		}
	}
	writeFixture(t, directory, filepath.Join(tablesFixtureDirectory, *newTablesFixtureFlag+".zip"))
}

func runTablesConsortium(t *testing.T, directory string) {
	_, err := admin.InitCluster(directory, []pki.Node{node})
	require.NoError(t, err)
	running := startNode(t, directory, getDepositModel().Definition)
	for index := range studioIDs {
		running.enrollWithConstantKeys(directory, index)
	}
	var requester, partner *studiotest.Agent
	startAgents := func() {
		requester, partner = studiotest.StartAgent(t, running.getTablesConfig(directory, 0)), studiotest.StartAgent(t, running.getTablesConfig(directory, 1))
	}
	completeMix := func(id string) {
		studiotest.CallMethod(t, requester.CreateMix, &apiv1.CreateLocalMixRequest{Id: id, Weights: fixtureBlend})
		requester.RequireFinalState(id, apiv1.MixState_MIX_STATE_COMPLETE)
	}
	startAgents()
	studiotest.CallMethod(t, partner.UpdatePolicy, &apiv1.StudioPolicy{AllowsOfflineUse: new(true)}) // Its keyring makes it an upgraded home.
	completeMix(finishedMixID)
	completeMix("reusing")
	partner.Stop()
	backupPath := filepath.Join(t.TempDir(), clusterBackupFile)
	require.NoError(t, running.admin.WriteBackup(coordinatortest.NewContext(t), backupPath))
	completeMix("lost")
	studiotest.CallMethod(t, requester.DeleteMix, &apiv1.MixSelector{Mix: "lost"})
	requester.Stop()
	running.stopNode()
	require.NoError(t, os.RemoveAll(filepath.Join(directory, node.Name)))
	_, err = running.admin.RestoreCluster(t.Context(), admin.RestoreRequest{BackupPath: backupPath, OutputDirectory: directory, Nodes: []pki.Node{node}})
	require.NoError(t, err)
	running = startNode(t, directory, getDepositModel().Definition)
	startAgents()
	request := connect.NewRequest(&apiv1.DrawRequest{Mix: finishedMixID, Photos: [][]byte{writePhoto(t, directory)}})
	request.Header().Set("Sec-Fetch-Mode", "cors") // As a page sends it.
	_, err = requester.Draw(coordinatortest.NewContext(t), request)
	require.NoError(t, err)
	studiotest.CallMethod(t, partner.UpdatePolicy, &apiv1.StudioPolicy{Description: new(fixtureDescription)})
	var uses *apiv1.ListUsesResponse
	coordinatortest.WaitUntil(t, "the partner shows both reuses and the lost mix, and the coordinator has the sketch", func() bool {
		uses = studiotest.CallMethod(t, partner.ListUses, &apiv1.ListUsesRequest{})
		return findReusedMix(uses) != nil && len(uses.GetReportedDeliveries()) > 0 && len(uses.GetReportedReuses()) > 0 &&
			running.listCredits()[0].SketchCount > 0
	})
	studiotest.CallMethod(t, partner.SetSharing, &apiv1.SetLocalSharingRequest{Sharing: &apiv1.Sharing{Studios: studioIDs, RequiresApproval: true}})
	listed := studiotest.CallMethod(t, partner.ListEvents, &apiv1.ListEventsRequest{WaitMs: 60_000})
	partner.Stop()
	requester.RequestMix("vetoed", "", studioIDs[1])
	home := filepath.Join(directory, studioIDs[1])
	credentials, err := pki.OpenCredentials(home)
	require.NoError(t, err)
	require.NoError(t, credentials.SetAddresses([]string{running.listener.Addr().String()})) // A command does not use the agent's ProxyURL.
	service, err := studio.OpenHomeService(home)
	require.NoError(t, err)
	vetoed := studiotest.CallMethod(t, requester.GetMix, &apiv1.MixSelector{Mix: "vetoed"})
	vetoed = studiotest.CallMethod(t, service.VetoMix, getNumberSelector(vetoed))
	for name, message := range map[string]proto.Message{expectedUsesFile: uses, expectedEventsFile: listed, expectedMixFile: vetoed} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(protojson.Format(message)), 0o644))
	}
	require.NoError(t, credentials.SetAddresses([]string{node.ClientAddress}))
	partnerStore := openStore(t, home) // The partner has no standby, so its agent lists no end as unreplicated.
	require.NoError(t, errors.Join(partnerStore.AddUnreplicatedEnd(findReusedMix(uses).GetSpec().GetNumber()), partnerStore.Sync()))
}

func openStore(t *testing.T, home string) *store.Store {
	credentials, err := pki.OpenCredentials(home)
	require.NoError(t, err)
	opened, err := store.Open(vfs.Default, store.GetDirectory(home), store.FormatOwner(credentials), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}

func getNumberSelector(mix *apiv1.LocalMix) *apiv1.MixSelector {
	return &apiv1.MixSelector{Mix: fmt.Sprint(mix.GetMix().GetSpec().GetNumber())}
}

func (f *fixture) startOfflinePartner() *studiotest.Agent {
	running := startNode(f.t, f.directory)
	f.enrollAgain(running, 1)
	running.stopNode()
	f.assignStore(f.getPath(studioIDs[1]))
	return studiotest.StartHome(f.t, running.getTablesConfig(f.directory, 1))
}

func TestOwnerKeepsItsDescriptionUsesVetoAndTrafficOffline(t *testing.T) {
	runOnFixturesIn(t, tablesFixtureDirectory, func(t *testing.T, f *fixture) {
		pendingBytes := binary.LittleEndian.Uint64(f.readFile(filepath.Join(studioIDs[1], "state", "pending-traffic-v1")))
		require.Positive(t, pendingBytes)
		startUnixMs := time.Now().UnixMilli()
		owner := f.startOfflinePartner()
		require.Equal(t, fixtureDescription, studiotest.CallMethod(t, owner.UpdatePolicy, &apiv1.StudioPolicy{}).GetDescription())
		expected, actual := readMessage(f, expectedUsesFile, &apiv1.ListUsesResponse{}), studiotest.CallMethod(t, owner.ListUses, &apiv1.ListUsesRequest{})
		require.Equal(t, findReusedMix(expected).GetUsage().GetReusingMixes(), findReusedMix(actual).GetUsage().GetReusingMixes())
		require.Len(t, actual.GetReportedDeliveries(), 1)
		requireMessage(t, expected.GetReportedDeliveries()[0], actual.GetReportedDeliveries()[0])
		requireMessage(t, &apiv1.ListUsesResponse{ReportedReuses: expected.GetReportedReuses()}, &apiv1.ListUsesResponse{ReportedReuses: actual.GetReportedReuses()})
		vetoed := studiotest.CallMethod(t, owner.GetMix, getNumberSelector(readMessage(f, expectedMixFile, &apiv1.LocalMix{})))
		require.Equal(t, apiv1.MixState_MIX_STATE_FAILED, vetoed.GetMix().GetStatus().GetState())
		require.True(t, slices.ContainsFunc(readLedger(t, owner), func(entry *apiv1.LedgerEntry) bool {
			return entry.GetUnixMs() >= startUnixMs && entry.GetSizeBytes() >= pendingBytes
		}))
	})
}

func TestStoresKeepTheOriginOfADeletedMixAndAnUnreplicatedEnd(t *testing.T) {
	runOnFixturesIn(t, tablesFixtureDirectory, func(t *testing.T, f *fixture) {
		if filepath.Base(t.Name()) == "05b0f8a5.zip" {
			t.Skip("that commit stored neither")
		}
		running := startNode(t, f.directory)
		var stores []*store.Store
		for index, id := range studioIDs {
			f.enrollAgain(running, index)
			f.assignStore(f.getPath(id))
			stores = append(stores, openStore(t, f.getPath(id)))
		}
		reuses := readMessage(f, expectedUsesFile, &apiv1.ListUsesResponse{}).GetReportedReuses()
		require.Len(t, reuses, 1)
		deleted, err := stores[0].GetMix(reuses[0].GetReusingMix())
		require.NoError(t, err)
		require.True(t, deleted.GetIsDeleted())
		require.Equal(t, []uint64{reuses[0].GetMix()}, store.ListOriginMixes(deleted))
		ends, err := stores[1].ListUnreplicatedEnds()
		require.NoError(t, err)
		require.Equal(t, []uint64{reuses[0].GetMix()}, ends)
	})
}

func TestOwnerWhoseStoreHasLostItsEventsContinuesTheirSequence(t *testing.T) {
	runOnFixturesIn(t, tablesFixtureDirectory, func(t *testing.T, f *fixture) {
		logger := slog.New(slog.DiscardHandler)
		empty, err := store.Open(vfs.Default, filepath.Join(t.TempDir(), "store"), studioIDs[1], logger)
		require.NoError(t, err)
		defer empty.Close()
		log, err := events.Open(empty, pki.GetStateDirectory(f.getPath(studioIDs[1])), logger)
		require.NoError(t, err)
		lastSequence := readMessage(f, expectedEventsFile, &apiv1.ListEventsResponse{}).GetLastSequence()
		require.Positive(t, lastSequence)
		require.True(t, log.HasPublished(lastSequence))
		require.False(t, log.HasPublished(lastSequence+events.MaxEventCount))
	})
}

func TestHolderCountsNoStoredPageSketchAgain(t *testing.T) {
	runOnFixturesIn(t, tablesFixtureDirectory, func(t *testing.T, f *fixture) {
		tables, err := records.Open(f.getPath(studioIDs[0]), slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		defer tables.Close()
		mix := findReusedMix(readMessage(f, expectedUsesFile, &apiv1.ListUsesResponse{})).GetSpec().GetNumber()
		reporter := credit.NewReporter(studioIDs[0], tables, nil)
		for seed, expectedParts := range []int{apiv1.PartsPerSketch / 4, apiv1.PartsPerSketch / 2} { // The fixture has the sketch of seed 0.
			reporter.AddPageSketch(mix, map[string]float64{studioIDs[1]: 0.25}, uint64(seed), f.readFile(photoFile))
			require.NoError(t, reporter.SaveCounts())
			counts, _, err := records.NewMessageTable[*apiv1.ReportUseRequest]("partner-style-uses").Get(tables, studioIDs[1])
			require.NoError(t, err)
			var parts uint64
			for _, use := range counts.GetUses() {
				parts += use.GetSketchSharePpm()
			}
			require.EqualValues(t, expectedParts, parts)
		}
	})
}
