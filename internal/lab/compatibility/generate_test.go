package compatibility

import (
	"archive/zip"
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/history"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

var newFixtureFlag = flag.String("new-fixture", "", "write this release's data to testdata/`NAME`.zip, which must not exist")

// The files of a fixture, besides the homes of the node, the administrator and the studios.
const (
	clusterBackupFile = "cluster.backup"
	studioBackupFile  = "studio.backup"
	historyFile       = "history.jsonl"
	photoFile         = "photo.png"
	// These hold what the release that wrote the fixture answered.
	expectedMixFile      = "expected-mix.json"
	expectedAccountsFile = "expected-accounts.json"
	expectedLedgerFile   = "expected-ledger.json"
	expectedSketchFile   = "expected-sketch.png"
	// The fixtures of the releases 1dd2685 and 178d49d lack these.
	expectedLocalMixFile = "expected-local-mix.json"
	expectedLimitsFile   = "expected-limits.json"
	expectedEventsFile   = "expected-events.json"
	expectedWorkersFile  = "expected-workers.json"
	expectedModelFile    = "expected-model.json"
)

const finishedMixID, unfinishedMixID, localMixID, deletedMixID = "finished", "unfinished", "local", "deleted"

const blockedVersion = 2

// directoryVariable is set in the child process that runs the consortium, and names its directory.
const directoryVariable = "FIXTURE_DIRECTORY"

// blockingTrainer stops at blockedVersion while isBlocking is set.
type blockingTrainer struct {
	training.StyleTrainer
	isBlocking *atomic.Bool
}

func (b blockingTrainer) TrainRound(ctx context.Context, task *apiv1.RoundTask) (*apiv1.RoundResult, error) {
	if task.GetVersion() >= blockedVersion && b.isBlocking.Load() {
		<-ctx.Done()
	}
	return b.StyleTrainer.TrainRound(ctx, task)
}

func TestWriteNewFixture(t *testing.T) {
	if *newFixtureFlag == "" {
		t.Skip("needs -new-fixture")
	}
	directory := runUntilKilled(t, runConsortium)
	mergeHistories(t, directory)
	writeStudioBackup(t, directory)
	writeFixture(t, directory, filepath.Join("testdata", *newFixtureFlag+".zip"))
}

// runUntilKilled calls run in a child process, and returns its directory as it is after a SIGKILL at the end of run.
func runUntilKilled(t *testing.T, run func(t *testing.T, directory string)) string {
	if directory := os.Getenv(directoryVariable); directory != "" {
		run(t, directory)
		process, err := os.FindProcess(os.Getpid())
		require.NoError(t, err)
		require.NoError(t, process.Kill())
		select {}
	}
	directory := t.TempDir()
	child := exec.CommandContext(t.Context(), os.Args[0], append(slices.Clone(os.Args[1:]), "-test.run", t.Name())...)
	child.Env = append(os.Environ(), directoryVariable+"="+directory)
	output, err := child.CombinedOutput()
	require.EqualError(t, err, "signal: killed", "%s", output)
	return directory
}

// writeFixture archives directory without its secrets and the agents' addresses.
func writeFixture(t *testing.T, directory, path string) {
	addressPaths, err := filepath.Glob(agentclient.GetAddressPath(filepath.Join(directory, "*")))
	require.NoError(t, err)
	for _, secretPath := range slices.Concat(listSecrets(t, filepath.Join(directory, "*")), addressPaths) {
		require.NoError(t, os.Remove(secretPath))
	}
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, archive.AddFS(os.DirFS(directory)))
	require.NoError(t, archive.Close())
	require.NoError(t, file.Close())
}

func (n *runningNode) enrollWithConstantKeys(directory string, studioIndex int) {
	home := filepath.Join(directory, studioIDs[studioIndex])
	n.enrollStudio(studioIDs[studioIndex], home)
	keyring := fmt.Appendf(nil, `{"format_version": 1, "secrets": ["AAA%d"]}`, studioIndex)
	require.NoError(n.t, os.WriteFile(sealing.GetKeyringPath(home), keyring, 0o600))
}

// mergeHistories also removes the one-time trainings, for their size.
func mergeHistories(t *testing.T, directory string) {
	var historyPaths []string
	for _, id := range studioIDs {
		home := filepath.Join(directory, id)
		historyPaths = append(historyPaths, filepath.Join(home, historyFile))
		require.NoError(t, os.RemoveAll(filepath.Join(pki.GetStateDirectory(home), "bases")))
	}
	require.NoError(t, history.Merge(filepath.Join(directory, historyFile), historyPaths...))
	for _, path := range historyPaths {
		require.NoError(t, os.Remove(path))
		require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(path), "payloads")))
	}
}

// runConsortium finishes one mix, and returns while a second one has only the requester's delta of a round.
func runConsortium(t *testing.T, directory string) {
	_, err := admin.InitCluster(directory, []pki.Node{node})
	require.NoError(t, err)
	models := gan.ListTestModels()
	externalModel := newExternalModel(t)
	running := startNode(t, directory, models[0].Definition, externalModel)
	var isBlocking atomic.Bool
	blockingModel := models[0]
	blockingModel.NewTrainer = func(base []byte) (training.StyleTrainer, error) {
		trainer, err := models[0].NewTrainer(base)
		return blockingTrainer{trainer, &isBlocking}, err
	}
	var agents []*studiotest.Agent
	var configs []studio.Config
	for index, id := range studioIDs {
		config := running.getAgentConfig(directory, index)
		config.WorkerListenAddress = "127.0.0.1:0"
		running.enrollWithConstantKeys(directory, index)
		recorder, err := history.OpenRecorder(filepath.Join(config.Home, historyFile), id)
		require.NoError(t, err)
		if config.Observer = recorder; index > 0 {
			config.Models = []studio.Model{blockingModel}
		}
		agents, configs = append(agents, studiotest.StartAgent(t, config)), append(configs, config)
	}
	requester := agents[0]
	studiotest.CallMethod(t, requester.AddAccount, &apiv1.Account{Name: "designer"})
	requester.RequestMix(finishedMixID, "Spring coats", studioIDs[1])
	requester.RequireFinalState(finishedMixID, apiv1.MixState_MIX_STATE_COMPLETE)
	agents[1].Stop() // Its next connection records a page that lists the mix.
	agents[1] = studiotest.StartAgent(t, configs[1])
	ownStyle := &apiv1.StudioWeight{Studio: studioIDs[0], Style: namedStyle}
	studiotest.CallMethod(t, requester.CreateMix, &apiv1.CreateLocalMixRequest{Id: localMixID, Weights: []*apiv1.StudioWeight{ownStyle}})
	requester.RequireFinalState(localMixID, apiv1.MixState_MIX_STATE_COMPLETE)
	studiotest.CallMethod(t, requester.CreateMix, &apiv1.CreateLocalMixRequest{Id: deletedMixID, Weights: []*apiv1.StudioWeight{ownStyle}})
	requester.RequireFinalState(deletedMixID, apiv1.MixState_MIX_STATE_COMPLETE)
	studiotest.CallMethod(t, requester.DeleteMix, &apiv1.MixSelector{Mix: deletedMixID})
	studiotest.CallMethod(t, requester.AddWorker, &apiv1.WorkerSelector{Name: "desk"})
	studiotest.CallMethod(t, requester.EnableModel, &apiv1.ModelSelector{Name: externalModel.GetManifest().GetName()})
	studiotest.CallMethod(t, requester.UpdateLimits, &apiv1.ComputeLimits{MaxUplinkKbps: new(uint32(50_000))})
	coordinatortest.WaitUntil(t, "both mixes have their events", func() bool {
		return len(studiotest.CallMethod(t, requester.ListEvents, &apiv1.ListEventsRequest{}).GetEvents()) >= 2
	})
	writeExpectations(t, directory, requester)

	// The second mix has sealed own styles and a recorded approval.
	setApproval := func(isRequired bool) {
		sharing := &apiv1.Sharing{Studios: studioIDs, RequiresApproval: isRequired}
		studiotest.CallMethod(t, agents[1].SetSharing, &apiv1.SetLocalSharingRequest{Sharing: sharing})
	}
	isBlocking.Store(true)
	setApproval(true)
	studiotest.CallMethod(t, requester.CreateMix,
		&apiv1.CreateLocalMixRequest{Id: unfinishedMixID, Weights: []*apiv1.StudioWeight{ownStyle, {Studio: studioIDs[1]}}})
	coordinatortest.WaitUntil(t, "the partner has approved the mix", func() bool {
		_, err := agents[1].ApproveMix(t.Context(), connect.NewRequest(&apiv1.MixSelector{Mix: "2"}))
		return err == nil
	})
	setApproval(false)
	require.Eventually(t, func() bool {
		mixes, _ := running.admin.ListMixes(t.Context(), 0)
		return len(mixes) == 2 && mixes[1].GetStatus().GetVersion() == blockedVersion &&
			mixes[1].GetStatus().GetMembers()[0].GetRole() == apiv1.MemberRole_MEMBER_ROLE_DELIVERED
	}, coordinatortest.Timeout, 20*time.Millisecond)
	time.Sleep(3 * time.Second)                                                          // The agents write their local states every 2 seconds.
	studiotest.CallMethod(t, requester.GetMix, &apiv1.MixSelector{Mix: unfinishedMixID}) // Records the shown version.
	require.NoError(t, running.admin.WriteBackup(coordinatortest.NewContext(t), filepath.Join(directory, clusterBackupFile)))
}

func newExternalModel(t *testing.T) *apiv1.Model {
	definition, err := model.NewModel(&apiv1.Manifest{
		Name: "external", RoundTimeoutMs: 60_000, Phases: []*apiv1.Phase{{RoundCount: 1, Tensors: []string{"trunk"}}},
		Tensors: []*apiv1.Tensor{
			{Name: "trunk", Kind: apiv1.TensorKind_TENSOR_KIND_AVERAGED, FractionBits: 16, MaxDeltaNorm: 1 << 24, QuantizerStepPermille: 10},
		},
	}, []float32{0}, nil)
	require.NoError(t, err)
	return definition
}

func writePhoto(t *testing.T, directory string) []byte {
	var photo bytes.Buffer
	require.NoError(t, dataset.WritePhoto(&photo, synthetic.NewStudio(1, 0).RenderEvaluationGarments(1, 16)[0].Photo, 16))
	require.NoError(t, os.WriteFile(filepath.Join(directory, photoFile), photo.Bytes(), 0o644))
	return photo.Bytes()
}

func writeExpectations(t *testing.T, directory string, requester *studiotest.Agent) {
	files := map[string][]byte{expectedSketchFile: drawSketch(t, requester, finishedMixID, writePhoto(t, directory))}
	for name, message := range map[string]proto.Message{
		expectedMixFile:      studiotest.CallMethod(t, requester.GetMix, &apiv1.MixSelector{Mix: finishedMixID}),
		expectedAccountsFile: studiotest.CallMethod(t, requester.ListAccounts, &apiv1.ListAccountsRequest{}),
		expectedLedgerFile:   readDeltaLedger(t, requester),
		expectedLocalMixFile: studiotest.CallMethod(t, requester.GetMix, &apiv1.MixSelector{Mix: localMixID}),
		expectedWorkersFile:  studiotest.CallMethod(t, requester.ListWorkers, &apiv1.ListWorkersRequest{}),
		expectedModelFile:    readExternalManifest(t, requester),
		expectedLimitsFile:   readLimits(t, requester),
		expectedEventsFile:   studiotest.CallMethod(t, requester.ListEvents, &apiv1.ListEventsRequest{}),
	} {
		files[name] = []byte(protojson.Format(message))
	}
	for name, contents := range files {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), contents, 0o644))
	}
}

// writeStudioBackup writes the requester's archive without its secrets, and so without encryption.
func writeStudioBackup(t *testing.T, directory string) {
	// Opening the store recovers it, so the archive is made from a copy.
	home := t.TempDir()
	require.NoError(t, os.CopyFS(home, os.DirFS(filepath.Join(directory, studioIDs[0]))))
	var excludedFiles []string
	for _, path := range listSecrets(t, home) {
		excludedFiles = append(excludedFiles, filepath.Base(path))
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, studioBackupFile), studiotest.WriteArchive(t, home, excludedFiles...), 0o644))
}

// listSecrets returns the keys, certificates and tokens in the homes that match homePattern.
func listSecrets(t *testing.T, homePattern string) []string {
	keyPaths, err := filepath.Glob(filepath.Join(pki.GetIdentityDirectory(homePattern), "*.pem"))
	require.NoError(t, err)
	tokenPaths, err := filepath.Glob(agentclient.GetOwnerTokenPath(homePattern))
	require.NoError(t, err)
	return slices.Concat(keyPaths, tokenPaths)
}
