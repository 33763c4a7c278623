package mirror_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
	"github.com/sketchmix/sketchmix/internal/studio"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

func countUploads(t *testing.T, agent *studiotest.Agent) (count int) {
	return countEntries(t, agent, func(entry *apiv1.LedgerEntry) bool { return len(entry.GetDigest()) > 0 })
}

func countEntries(t *testing.T, agent *studiotest.Agent, isCounted func(*apiv1.LedgerEntry) bool) (count int) {
	stream, err := agent.ReadLedger(t.Context(), connect.NewRequest(&apiv1.ReadLedgerRequest{}))
	require.NoError(t, err)
	for stream.Receive() {
		for _, entry := range stream.Msg().GetEntries() {
			if isCounted(entry) {
				count++
			}
		}
	}
	require.NoError(t, stream.Err())
	return count
}

// localFilePattern matches what belongs to one home, is computed again, or is replicated by record.
var localFilePattern = regexp.MustCompile(`^(agent-address|instances\.json|.*\.lock|.*\.tmp|(identity|state)/records|` +
	`identity/(credentials\.pem|profile\.json|generation\.json|lease\.json|revocation.*)|state/(store|images|warm-starts)/.*|state/(event-sequence|fingerprints|data-directory|directory-stamp|\.tracks).*)$`)

// requireReplicatedFiles fails when the agent gains a kind of file that is neither replicated nor known to be local.
func requireReplicatedFiles(t *testing.T, agentHome, standbyHome string) {
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.NoError(t, fs.WalkDir(os.DirFS(agentHome), ".", func(name string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && !localFilePattern.MatchString(name) {
				expected, _ := os.ReadFile(filepath.Join(agentHome, name))
				actual, _ := os.ReadFile(filepath.Join(standbyHome, name))
				assert.True(t, bytes.Equal(expected, actual), name)
			}
			return err
		}))
	}, time.Minute, 50*time.Millisecond)
}

func TestSuccessorWithoutPairsServesAndUploadsNothing(t *testing.T) {
	t.Parallel()
	models := slices.DeleteFunc(compute.ListBuiltInModels(), func(model studio.Model) bool { return model.GetName() != "sketch16-v3" })
	cluster, directory := coordinatortest.StartCluster(t, 1, models[0].Definition), t.TempDir()
	require.NoError(t, dataset.WritePairs(directory, simdata.NewDrawnSource(1, 0, 2*dataset.MinPairCount)[""].RenderPairs(16)))
	config := studio.Config{Home: cluster.EnrollStudio("paris").Home, DataDirectory: directory, SlotCount: 1, Models: models}
	laptop := studiotest.StartHome(t, config)
	studiotest.StartAgent(t, studio.Config{Home: cluster.EnrollStudio("lagos").Home, Data: simdata.NewDrawnSource(1, 1, 2*dataset.MinPairCount), SlotCount: 1, Models: models})
	deskHome := laptop.JoinStandby(directory)
	desk := studiotest.StartHome(t, studio.Config{Home: deskHome, DataDirectory: filepath.Join(directory, "absent"), SlotCount: 1, Models: models})
	before := laptop.WaitForStandby()
	token := studiotest.CallMethod(t, desk.AddAccount, &apiv1.Account{Name: "ana"}).GetToken() // The standby forwards it.
	laptop.RequestMix("first", "", "lagos")
	laptop.RequireFinalState("first", apiv1.MixState_MIX_STATE_COMPLETE)
	generator := studiotest.CallMethod(t, laptop.ExportGenerator, &apiv1.ExportGeneratorRequest{Mix: "first"})
	uploadCount := countUploads(t, laptop)

	requireReplicatedFiles(t, config.Home, deskHome)
	laptop.Stop()
	after := desk.WaitForStatus("the successor is ready", (*apiv1.AgentStatus).GetIsReady)
	require.Equal(t, "desk", after.GetStandby().GetAgentName())
	require.Equal(t, before.GetStyles()[0].GetRevision(), after.GetStyles()[0].GetRevision())
	designer := agentclient.New(desk.URL, token)
	require.Equal(t, generator.String(), studiotest.CallMethod(t, designer.ExportGenerator, &apiv1.ExportGeneratorRequest{Mix: "first"}).String())
	desk.RequestMix("second", "", "lagos")
	desk.RequireFinalState("second", apiv1.MixState_MIX_STATE_COMPLETE)
	require.Positive(t, uploadCount)
	require.Equal(t, uploadCount, countUploads(t, desk))

	laptop = studiotest.StartHome(t, config)
	desk.WaitForStandby()
	desk.Stop()
	laptop.WaitForStatus("the first home is the agent again", func(status *apiv1.AgentStatus) bool {
		return status.GetIsReady() && status.GetStandby().GetStandbyName() == "desk"
	})
	require.NotNil(t, studiotest.CallMethod(t, laptop.GetMix, &apiv1.MixSelector{Mix: "second"}).GetGenerator())
	require.Equal(t, uploadCount, countUploads(t, laptop))
	require.Equal(t, 2, countEntries(t, laptop, (*apiv1.LedgerEntry).GetIsTakeover))
}
