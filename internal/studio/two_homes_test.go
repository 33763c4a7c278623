package studio

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/mirror"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

func swapRoles(agent, successor *testHome) {
	agent.stopAgent()
	successor.waitUntilReady()
	agent.startRoles()
	successor.waitForStandby()
}

func (s *testStudio) writeStudioArchive() []byte {
	var archive bytes.Buffer
	require.NoError(s.t, backup.WriteArchive(&archive, s.config.Home, s.agent.records, s.agent.store))
	return archive.Bytes()
}

// restoreNewHome returns a home that has not started.
func (s *testStudio) restoreNewHome(archives ...[]byte) *testHome {
	restored := &testHome{testStudio: newTestStudio(s.t, s.t.TempDir(), s.trainer.rowValue, s.config.Models[0].Definition)}
	for _, archive := range archives {
		_, err := backup.RestoreArchive(bytes.NewReader(archive), restored.config.Home)
		require.NoError(s.t, err)
	}
	return restored
}

func TestEachHomeKeepsItsLimitsAndBothShareThePause(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	studios[0].config.MaxUplinkKbps = 1000
	laptop, desk := startHomes(studios[0])
	callAgent(laptop.testStudio, laptop.api.UpdateLimits, &apiv1.ComputeLimits{MaxUplinkKbps: new(uint32(300)), IsPaused: new(true)})
	laptop.stopAgent()
	desk.waitForAgent("it has a session", (*apiv1.AgentStatus).GetIsConnected)
	require.Zero(t, desk.agent.compute.GetLimits().GetMaxUplinkKbps())
	require.True(t, desk.agent.compute.GetLimits().GetIsPaused())
	callAgent(desk.testStudio, desk.api.UpdateLimits, &apiv1.ComputeLimits{IsPaused: new(false)})
	laptop.startRoles()
	desk.waitForStandby()
	swapRoles(desk, laptop)
	require.EqualValues(t, 300, laptop.agent.compute.GetLimits().GetMaxUplinkKbps())
	require.False(t, laptop.agent.compute.GetLimits().GetIsPaused())
}

func TestProxyOfARunStaysInItsHome(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	laptop := startLaptop(studios[0])
	credentials, err := pki.OpenCredentials(laptop.config.Home)
	require.NoError(t, err)
	require.NoError(t, credentials.SetAgentProxyURL("http://127.0.0.1:1"))
	restored := laptop.restoreNewHome(laptop.writeStudioArchive())
	desk, err := laptop.joinStandby(laptop.addStandby())
	require.NoError(t, err)
	for _, home := range []*testHome{restored, desk} {
		require.Empty(t, pki.ReadProfile(home.config.Home).GetAgentProxyURL())
	}
}

func TestStandbyRepairsAGeneratorBeforeItIsTrainedAgain(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	startAgents(studios[1])
	laptop, _ := startHomes(studios[0])
	laptop.createMix("coats", "b")
	number := laptop.requireFinalState("coats", stateComplete).GetMix().GetSpec().GetNumber()
	path := filepath.Join(store.GetGeneratorDirectory(store.GetDirectory(laptop.config.Home)), fmt.Sprint(number))
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	_, tasksBefore := laptop.trainer.getTasks()
	require.NoError(t, os.WriteFile(path, expected[1:], 0o600))
	_, err = laptop.agent.mixes.ReadGenerator(number)
	require.NoError(t, err)
	laptop.waitForMix("coats", "it has a generator again", func(mix *apiv1.LocalMix) bool { return mix.GetGenerator() != nil })
	_, tasks := laptop.trainer.getTasks()
	require.Len(t, tasks, len(tasksBefore))
}

func TestAgentStopsWithoutItsHome(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	agent, err := New(studios[0].config)
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(pki.GetIdentityDirectory(studios[0].config.Home), "credentials.pem")))
	require.ErrorIs(t, agent.Run(studios[0].ctx), mirror.ErrHomeLost)
}

func TestRestoreKeepsTheLaterKeyInAnyOrder(t *testing.T) {
	cluster, studios := enrollStudios(t, 1)
	studio := studios[0]
	startAgents(studio)
	older := studio.writeStudioArchive()
	studio.stopAgent()
	// The second key's home has the records of the first, as after a join in that home.
	studio.config.Home = cluster.EnrollStudio("a").Home
	_, err := backup.RestoreArchive(bytes.NewReader(older), studio.config.Home)
	require.NoError(t, err)
	startAgents(studio)
	later := studio.writeStudioArchive()
	for _, archives := range [][][]byte{{older, later}, {later, older}, {older, later, older}} {
		credentials, err := pki.OpenCredentials(studio.restoreNewHome(archives...).config.Home)
		require.NoError(t, err)
		require.Equal(t, studio.agent.credentials.GetCertificate(), credentials.GetCertificate())
	}
}

func TestRestoredCopyKeepsADeletedMix(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	live := studios[0]
	startAgents(studios...)
	live.createMix("coats", "b")
	number := live.requireFinalState("coats", stateComplete).GetMix().GetSpec().GetNumber()
	archive := live.writeStudioArchive()
	callAgent(live, live.api.DeleteMix, &apiv1.MixSelector{Mix: "coats"})
	live.stopAgent()
	restored := live.restoreNewHome(archive)
	startAgents(restored.testStudio)
	require.NoError(t, restored.agent.mixes.CopyMixList(restored.ctx))
	require.True(t, restored.agent.store.Generators.HasGeneratorFile(number))
	require.NotNil(t, callAgent(restored.testStudio, restored.api.GetMix, &apiv1.MixSelector{Mix: "coats"}).GetGenerator())
}

func TestRestoredCopyBesideAStandbyServesItsOwnDataUntilItsPromotion(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	startAgents(studios[1])
	laptop, desk := startHomes(studios[0])
	laptop.createMix("coats", "b")
	laptop.requireFinalState("coats", stateComplete)
	archives := [][]byte{laptop.writeStudioArchive()}
	swapRoles(laptop, desk)
	archives = append(archives, desk.writeStudioArchive())
	callAgent(desk.testStudio, desk.api.DeleteMix, &apiv1.MixSelector{Mix: "coats"})
	var restored *testHome
	for _, archive := range archives {
		restored = laptop.restoreNewHome(archive)
		restored.startRoles()
		restored.waitForAgent("the copy serves", func(*apiv1.AgentStatus) bool { return true })
		require.False(t, restored.getStatus().GetIsConnected())
		callAgent(restored.testStudio, restored.api.AddAccount, &apiv1.Account{Name: "anna"})
		require.ErrorContains(t, getCallError(restored.testStudio, restored.api.RemoveAccount, &apiv1.Account{Name: "anna"}), "not in force")
		require.NotNil(t, callAgent(restored.testStudio, restored.api.GetMix, &apiv1.MixSelector{Mix: "coats"}).GetGenerator())
	}
	laptop.stopAgent()
	desk.stopAgent()
	home, summary := restored.waitForExpiredLease()
	require.NoError(t, home.Promote(restored.ctx, summary.Lease))
	restored.waitUntilReady()
}
