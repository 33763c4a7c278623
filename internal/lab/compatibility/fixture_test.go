package compatibility

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"image"
	"image/png"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/lab/checker"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/retired"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

// fixture is an extracted archive. An archive holds no key or certificate, so nothing in it is secret or can expire: each
// test issues new ones under a new authority. The sealing keys come from a constant.
type fixture struct {
	t         *testing.T
	directory string
}

func runOnEachFixture(t *testing.T, test func(*testing.T, *fixture)) {
	runOnFixturesIn(t, "testdata", test)
}

func runOnFixturesIn(t *testing.T, directory string, test func(*testing.T, *fixture)) {
	t.Parallel()
	paths, err := filepath.Glob(filepath.Join(directory, "*.zip"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			archive, err := zip.OpenReader(path)
			require.NoError(t, err)
			defer archive.Close()
			f, issued := &fixture{t, t.TempDir()}, t.TempDir()
			require.NoError(t, os.CopyFS(f.directory, archive))
			if f.hasFile(filepath.Join(studioIDs[0], "identity", "records")) {
				// From format version 4, a worker ends with the studio's key, which each test replaces.
				require.NoError(t, os.WriteFile(f.getPath(expectedWorkersFile), []byte("{}"), 0o600))
			}
			_, err = admin.InitCluster(issued, []pki.Node{node})
			require.NoError(t, err)
			for _, name := range []string{node.Name, admin.AdminHomeName} {
				f.installSecrets(filepath.Join(issued, name), name)
			}
			test(t, f)
		})
	}
}

func (f *fixture) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f *fixture) readFile(name string) []byte {
	contents, err := os.ReadFile(f.getPath(name))
	require.NoError(f.t, err)
	return contents
}

// installSecrets keeps all other files of the named home, such as its profile and accounts.
func (f *fixture) installSecrets(sourceHome, name string) {
	for _, path := range listSecrets(f.t, sourceHome) {
		require.NoError(f.t, os.Rename(path, filepath.Join(pki.GetIdentityDirectory(f.getPath(name)), filepath.Base(path))))
	}
}

func (f *fixture) startAgent(running *runningNode, studioIndex int) *studiotest.Agent {
	f.enrollAgain(running, studioIndex)
	return f.startEnrolledAgent(running.getAgentConfig(f.directory, studioIndex))
}

func (f *fixture) enrollAgain(running *runningNode, studioIndex int) {
	id, joined := studioIDs[studioIndex], f.t.TempDir()
	running.enrollStudio(id, joined)
	f.installSecrets(joined, id)
}

// startEnrolledAgent keeps the studio's key, with which its tokens and workers would end.
func (f *fixture) startEnrolledAgent(config studio.Config) *studiotest.Agent {
	f.assignStore(config.Home)
	return studiotest.StartAgent(f.t, config)
}

// assignStore gives the store of home to the new authority.
func (f *fixture) assignStore(home string) {
	credentials, err := pki.OpenCredentials(home)
	require.NoError(f.t, err)
	owner := store.FormatOwner(credentials)
	database, err := pebble.Open(store.GetDirectory(home), &pebble.Options{ErrorIfNotExists: true})
	require.NoError(f.t, err)
	require.NoError(f.t, database.Set([]byte("s"), []byte(owner), pebble.Sync))
	require.NoError(f.t, database.Close())
}

// requireMessage compares actual with the answer of the release that wrote the fixture.
func requireMessage(t *testing.T, expected, actual proto.Message) {
	t.Helper()
	require.JSONEq(t, protojson.Format(expected), protojson.Format(actual))
}

func readMessage[Message proto.Message](f *fixture, name string, message Message) Message {
	require.NoError(f.t, protojson.Unmarshal(f.readFile(name), message))
	return message
}

// requireRequesterData checks the finished mix, its generator, the accounts and the ledger.
func (f *fixture) requireRequesterData(requester *studiotest.Agent) {
	t := f.t
	expected, actual := readMessage(f, expectedMixFile, &apiv1.LocalMix{}),
		studiotest.CallMethod(t, requester.GetMix, &apiv1.MixSelector{Mix: "Spring coats"})
	requireMessage(t, expected.GetMix(), actual.GetMix())
	requireMessage(t, expected.GetGenerator(), actual.GetGenerator()) // One that was trained again has another time.
	require.Equal(t, expected.GetPlannedRoundCount(), actual.GetPlannedRoundCount())
	f.requireSketch(requester)
	requireMessage(t, readMessage(f, expectedAccountsFile, &apiv1.ListAccountsResponse{}),
		studiotest.CallMethod(t, requester.ListAccounts, &apiv1.ListAccountsRequest{}))
	expectedLedger, ledger := readMessage(f, expectedLedgerFile, &apiv1.ReadLedgerResponse{}), readDeltaLedger(t, requester)
	require.Greater(t, len(ledger.GetEntries()), len(expectedLedger.GetEntries()))
	ledger.Entries = ledger.GetEntries()[:len(expectedLedger.GetEntries())]
	requireMessage(t, expectedLedger, ledger)
	if f.hasFile(expectedLocalMixFile) {
		expected, actual := readMessage(f, expectedLocalMixFile, &apiv1.LocalMix{}),
			studiotest.CallMethod(t, requester.GetMix, &apiv1.MixSelector{Mix: localMixID})
		requireMessage(t, expected.GetMix(), actual.GetMix())
		requireMessage(t, expected.GetGenerator(), actual.GetGenerator())
		requireMessage(t, readMessage(f, expectedLimitsFile, &apiv1.ComputeLimits{}), readLimits(t, requester))
	}
	if f.hasFile(expectedModelFile) {
		requireMessage(t, readMessage(f, expectedModelFile, &apiv1.Manifest{}), readExternalManifest(t, requester))
		requireMessage(t, readMessage(f, expectedWorkersFile, &apiv1.ListWorkersResponse{}),
			studiotest.CallMethod(t, requester.ListWorkers, &apiv1.ListWorkersRequest{}))
	}
}

func (f *fixture) requireSketch(requester *studiotest.Agent) {
	const maxRoundingError = 2
	require.InDeltaSlice(f.t, decodeSketch(f.t, f.readFile(expectedSketchFile)),
		decodeSketch(f.t, drawSketch(f.t, requester, finishedMixID, f.readFile(photoFile))), maxRoundingError)
}

func readExternalManifest(t *testing.T, agent *studiotest.Agent) *apiv1.Manifest {
	models := studiotest.CallMethod(t, agent.ListModels, &apiv1.ListLocalModelsRequest{}).GetModels()
	models = slices.DeleteFunc(models, (*apiv1.LocalModel).GetIsBuiltIn)
	require.Len(t, models, 1)
	return models[0].GetManifest()
}

func (f *fixture) hasFile(name string) bool {
	_, err := os.Stat(f.getPath(name))
	return err == nil
}

func readLimits(t *testing.T, agent *studiotest.Agent) *apiv1.ComputeLimits {
	return studiotest.CallMethod(t, agent.UpdateLimits, &apiv1.ComputeLimits{})
}

// requireEvents checks that the requester's events begin with those of the fixture.
func (f *fixture) requireEvents(requester *studiotest.Agent) {
	if !f.hasFile(expectedEventsFile) {
		return
	}
	expected := readMessage(f, expectedEventsFile, &apiv1.ListEventsResponse{}).GetEvents()
	actual := studiotest.CallMethod(f.t, requester.ListEvents, &apiv1.ListEventsRequest{}).GetEvents()
	require.NotEmpty(f.t, expected)
	require.GreaterOrEqual(f.t, len(actual), len(expected))
	for index, event := range expected {
		requireMessage(f.t, event, actual[index])
	}
}

// requireMixes checks the finished mix on the coordinator, and returns the other one's status.
func (f *fixture) requireMixes(running *runningNode) *apiv1.MixStatus {
	ctx := coordinatortest.NewContext(f.t)
	mixes, err := running.admin.ListMixes(ctx, 0)
	require.NoError(f.t, err)
	require.Len(f.t, mixes, 2)
	mixes[0].Usage = nil // An agent does not store it.
	requireMessage(f.t, readMessage(f, expectedMixFile, &apiv1.LocalMix{}).GetMix(), mixes[0])
	for _, mix := range mixes {
		receipts, err := running.admin.ListReceipts(ctx, mix.GetSpec().GetNumber())
		require.NoError(f.t, err)
		require.GreaterOrEqual(f.t, len(receipts), int(mix.GetStatus().GetVersion()))
	}
	return mixes[1].GetStatus()
}

func TestDataOpensAndALiveMixContinuesUnlessItsModelIsRetired(t *testing.T) {
	runOnEachFixture(t, func(t *testing.T, f *fixture) {
		running := startNode(t, f.directory, gan.ListDefinitions()[0])
		unfinished, expectedState := f.requireMixes(running), apiv1.MixState_MIX_STATE_COMPLETE
		modelName := readMessage(f, expectedMixFile, &apiv1.LocalMix{}).GetMix().GetSpec().GetRequest().GetModel()
		if slices.Contains(retired.ListModelNames(), modelName) {
			expectedState = apiv1.MixState_MIX_STATE_FAILED
		} else {
			require.Equal(t, apiv1.MemberRole_MEMBER_ROLE_DELIVERED, unfinished.GetMembers()[0].GetRole())
		}
		requester := f.startAgent(running, 0)
		f.requireRequesterData(requester)
		f.requireEvents(requester)
		f.startAgent(running, 1)
		requester.RequireFinalState(unfinishedMixID, expectedState)
		requester.RequestMix("new", "", studioIDs[1])
		requester.RequireFinalState("new", apiv1.MixState_MIX_STATE_COMPLETE)
		require.NotEmpty(t, drawSketch(t, requester, "new", f.readFile(photoFile)))
	})
}

func TestBackupsRestore(t *testing.T) {
	runOnEachFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, os.RemoveAll(f.getPath(node.Name)))
		// The addresses in the fixture are not this test's.
		refuseDial := func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }
		adminClient, err := admin.NewClient(f.getPath(admin.AdminHomeName), refuseDial)
		require.NoError(t, err)
		_, err = adminClient.RestoreCluster(t.Context(), admin.RestoreRequest{
			BackupPath: f.getPath(clusterBackupFile), OutputDirectory: f.directory, Nodes: []pki.Node{node},
		})
		require.NoError(t, err)
		running := startNode(t, f.directory)
		require.Equal(t, apiv1.MixState_MIX_STATE_FAILED, f.requireMixes(running).GetState())

		// A restore needs an archive with keys.
		archive, joined := bytes.NewBuffer(f.readFile(studioBackupFile)), t.TempDir()
		running.enrollStudio(studioIDs[0], joined)
		for _, path := range listSecrets(t, joined) {
			contents, err := os.ReadFile(path)
			require.NoError(t, err)
			_, err = protodelim.MarshalTo(archive, &storepb.BackupRecord{FileName: filepath.Base(path), Value: contents})
			require.NoError(t, err)
		}
		require.NoError(t, os.RemoveAll(f.getPath(studioIDs[0])))
		_, err = backup.RestoreArchive(archive, f.getPath(studioIDs[0]))
		require.NoError(t, err)
		f.requireRequesterData(f.startEnrolledAgent(running.getAgentConfig(f.directory, 0)))
	})
}

func TestHistoryVerifies(t *testing.T) {
	runOnEachFixture(t, func(t *testing.T, f *fixture) {
		result, err := checker.CheckFile(t.Context(), f.getPath(historyFile))
		require.NoError(t, err)
		require.Empty(t, result.Violations)
		require.Positive(t, result.AcceptedUploadCount)
	})
}

func TestFixturesHoldNoKeyOrCertificate(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join("testdata", "*.zip"))
	nestedPaths, nestedErr := filepath.Glob(filepath.Join("testdata", "*", "*.zip"))
	require.NoError(t, errors.Join(err, nestedErr))
	for _, path := range slices.Concat(paths, nestedPaths) {
		archive, err := zip.OpenReader(path)
		require.NoError(t, err)
		for _, file := range archive.File {
			contents, _ := fs.ReadFile(archive, file.Name) // A directory has none.
			require.False(t, bytes.Contains(contents, []byte("-----BEGIN")), file.Name)
		}
		require.NoError(t, archive.Close())
	}
}

func drawSketch(t *testing.T, agent *studiotest.Agent, mixID string, photo []byte) []byte {
	return studiotest.CallMethod(t, agent.Draw, &apiv1.DrawRequest{Mix: mixID, Photos: [][]byte{photo}}).GetSketches()[0].GetPng()
}

func decodeSketch(t *testing.T, encoded []byte) []uint8 {
	decoded, err := png.Decode(bytes.NewReader(encoded))
	require.NoError(t, err)
	return decoded.(*image.Gray).Pix
}

func readLedger(t *testing.T, agent *studiotest.Agent) (entries []*apiv1.LedgerEntry) {
	stream, err := agent.ReadLedger(coordinatortest.NewContext(t), connect.NewRequest(&apiv1.ReadLedgerRequest{}))
	require.NoError(t, err)
	defer stream.Close()
	for stream.Receive() {
		entries = append(entries, stream.Msg().GetEntries()...)
	}
	require.NoError(t, stream.Err())
	return entries
}

// readDeltaLedger returns the ledger without its overhead entries, which grow.
func readDeltaLedger(t *testing.T, agent *studiotest.Agent) *apiv1.ReadLedgerResponse {
	return &apiv1.ReadLedgerResponse{Entries: slices.DeleteFunc(readLedger(t, agent), func(entry *apiv1.LedgerEntry) bool {
		return entry.GetMix() == 0
	})}
}
