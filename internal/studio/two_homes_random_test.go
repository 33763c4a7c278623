package studio

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/mirror"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/standby"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

var homeSeedCount = flag.Int("home-seeds", 2, "seeds of TestRandomRecoveriesOfRunningHomes")

// homeScenario has two running homes with one data directory. Between its steps, other is the synchronized standby of active.
type homeScenario struct {
	t             *testing.T
	random        *rand.Rand
	active, other *testHome
	directory     string
	stepCount     int
	// The remaining fields are what was confirmed. tokens is by account name.
	tokens      map[string]string
	endedTokens []string
	removedKeys [][]byte
	pairCount   int
}

func (s *homeScenario) joinStandby() {
	s.stepCount++
	token := callAgent(s.active.testStudio, s.active.api.AddStandby, &apiv1.StandbySelector{Name: fmt.Sprint("desk-", s.stepCount)}).GetToken()
	s.other = &testHome{testStudio: newTestStudio(s.t, s.t.TempDir(), 1, s.active.config.Models[0].Definition)}
	s.other.config.Data, s.other.config.DataDirectory = nil, s.directory
	err := joinAsStandby(s.active.ctx, standby.JoinRequest{Token: token, Home: s.other.config.Home, DataDirectory: s.directory})
	require.NoError(s.t, err)
	s.other.startRoles()
}

// changeStudio adds, resets or removes an account, or deletes a pair.
func (s *homeScenario) changeStudio() {
	s.stepCount++
	names, home := slices.Sorted(maps.Keys(s.tokens)), s.active
	switch kind := s.random.IntN(4); {
	case kind == 0:
		s.pairCount--
		deletePair(s.t, s.directory, s.pairCount)
		s.waitForPairs()
	case kind == 1 || len(names) == 0:
		name := fmt.Sprint("designer-", s.stepCount)
		s.tokens[name] = callAgent(home.testStudio, home.api.AddAccount, &apiv1.Account{Name: name}).GetToken()
	case kind == 2:
		s.endedTokens = append(s.endedTokens, s.tokens[names[0]])
		s.tokens[names[0]] = callAgent(home.testStudio, home.api.ResetToken, &apiv1.Account{Name: names[0]}).GetToken()
	default:
		callAgent(home.testStudio, home.api.RemoveAccount, &apiv1.Account{Name: names[0]})
		s.endedTokens = append(s.endedTokens, s.tokens[names[0]])
		delete(s.tokens, names[0])
	}
}

func (s *homeScenario) waitForPairs() {
	s.active.waitForAgent("the style has the directory's pairs", func(status *apiv1.AgentStatus) bool {
		current := s.active.agent.decisions.GetPolicy()
		return status.GetIsReady() && current.IsSynchronized && current.IsConfirmed() && len(current.Membership.ListContentIDsInUse("")) == s.pairCount
	})
}

func (s *homeScenario) stopStandby() {
	s.other.stopAgent()
	s.active.waitForAgent("the standby is out of sync", func(status *apiv1.AgentStatus) bool { return !status.GetStandby().GetIsSynchronized() })
}

func (s *homeScenario) handOver() {
	s.active.stopAgent()
	s.active, s.other = s.other, s.active
	s.active.waitUntilReady()
	s.other.startRoles()
}

func (s *homeScenario) promoteOutdatedStandby() {
	s.stopStandby()
	s.changeStudio()
	s.active.stopAgent()
	s.active, s.other = s.other, s.active
	home, summary := s.active.waitForExpiredLease()
	require.NoError(s.t, mirror.MarkPromotion(s.active.config.Home))
	require.NoError(s.t, home.Promote(s.active.ctx, summary.Lease))
	s.active.startRoles()
	s.active.waitForAgent("it has a session", (*apiv1.AgentStatus).GetIsConnected)
	s.other.startRoles()
}

func (s *homeScenario) replaceStandby() {
	s.removedKeys = append(s.removedKeys, s.active.agent.keyring.GetPublicKey())
	callAgent(s.active.testStudio, s.active.api.RemoveStandby, &apiv1.StandbySelector{Name: s.active.getStatus().GetStandby().GetStandbyName()})
	s.other.stopAgent()
	s.joinStandby()
}

func (s *homeScenario) damageStandby() {
	s.stopStandby()
	generatorPath := filepath.Join(store.GetGeneratorDirectory(store.GetDirectory(s.other.config.Home)), "1")
	for _, path := range []string{generatorPath, sealing.GetKeyringPath(s.other.config.Home)} {
		require.NoError(s.t, os.Truncate(path, 9))
	}
	s.other.startRoles()
}

// recoverInCopy lets a home from before the standby's join report its scan of a moved pair beside the agent.
func (s *homeScenario) recoverInCopy(archive []byte) {
	renamePair(s.t, s.directory, 0, "moved.png")
	s.active.waitForCommittedScan()
	if len(s.removedKeys) == 0 { // A removal may have ended the copy's key.
		require.NoError(s.t, s.active.reportFromRecoveryCopy(archive, s.directory))
	}
	s.active.waitForCommittedScan()
}

func (s *homeScenario) requireConfirmedState() {
	s.active.waitForStandby()
	s.waitForPairs()
	require.True(s.t, s.active.agent.decisions.GetPolicy().IsCurrent())
	require.NotContains(s.t, s.removedKeys, s.active.agent.keyring.GetPublicKey())
	generator, err := s.active.agent.store.Generators.GetGenerator(1)
	require.NoError(s.t, err)
	require.NotEmpty(s.t, generator.GetGenerator())
	callWithToken := func(token string) error {
		_, err := s.active.newDirectClient(token).GetMix(s.active.ctx, connect.NewRequest(&apiv1.MixSelector{Mix: "first"}))
		return err
	}
	for name, token := range s.tokens {
		require.NoError(s.t, callWithToken(token), name)
	}
	for _, token := range s.endedTokens {
		require.Equal(s.t, connect.CodeUnauthenticated, connect.CodeOf(callWithToken(token)))
	}
}

// Each seed runs every recovery once, in its own order. The standby package's simulation adds sleep and lost messages.
func TestRandomRecoveriesOfRunningHomes(t *testing.T) {
	for seed := range uint64(*homeSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			cluster, studios := enrollStudios(t, 2)
			s := &homeScenario{
				t: t, random: rand.New(rand.NewPCG(seed, 0)), directory: t.TempDir(), tokens: map[string]string{},
				pairCount: dataset.MinPairCount + 16,
			}
			writeStyle(t, s.directory, 1, s.pairCount)
			studios[0].config.Data, studios[0].config.DataDirectory = nil, s.directory
			startAgents(studios[1])
			s.active = startLaptop(studios[0])
			s.active.createMix("first", "b")
			s.active.requireFinalState("first", stateComplete)
			loneArchive := s.active.writeStudioArchive()
			s.joinStandby()
			s.changeStudio()
			s.requireConfirmedState()
			archive, restoreCluster := s.active.writeStudioArchive(), backUpCluster(t, cluster)
			steps := map[string]func(){
				"handover": s.handOver, "promotion": s.promoteOutdatedStandby, "removal": s.replaceStandby, "damage": s.damageStandby,
				"recovery in a copy": func() { s.recoverInCopy(loneArchive) },
				"restore of the standby": func() {
					s.stopStandby()
					_, err := backup.RestoreArchive(bytes.NewReader(archive), s.other.config.Home)
					require.NoError(t, err)
					s.other.startRoles()
				},
				"restore of the cluster": func() {
					generation := s.active.agent.decisions.GetPolicy().Point.GetGeneration()
					restoreCluster()
					s.active.waitForAgent("it acts in the new generation", func(status *apiv1.AgentStatus) bool {
						return status.GetIsConnected() && s.active.agent.decisions.GetPolicy().Point.GetGeneration() != generation
					})
				},
			}
			names := slices.Sorted(maps.Keys(steps))
			for _, index := range s.random.Perm(len(names)) {
				t.Log("step:", names[index])
				s.changeStudio()
				steps[names[index]]()
				s.requireConfirmedState()
			}
			s.handOver()
			s.requireConfirmedState()
			s.active.createMix("last", "b")
			s.active.requireFinalState("last", stateComplete)
		})
	}
}
