package studio

import (
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

// updateRecords requires a stopped agent.
func (s *testStudio) updateRecords(fill func(*records.Batch)) {
	tables, err := records.Open(s.config.Home, slog.New(slog.DiscardHandler))
	require.NoError(s.t, err)
	defer tables.Close()
	require.NoError(s.t, tables.Update(func(batch *records.Batch) error {
		fill(batch)
		return nil
	}))
}

// removeSummaries stops the agent, and leaves its home as that of an earlier release.
func (s *testStudio) removeSummaries() {
	s.stopAgent()
	s.updateRecords(func(batch *records.Batch) {
		summaries, err := store.SummaryTable.List(batch)
		require.NoError(s.t, err)
		for key := range summaries {
			store.SummaryTable.Delete(batch, key)
		}
	})
}

func (s *testStudio) putMigratedFacts(spec *apiv1.MixSpec, facts mixes.MigratedFacts) {
	s.updateRecords(func(batch *records.Batch) {
		mixes.MigratedFactTable.Put(batch, store.FormatSummaryKey(spec.GetNumber(), spec.GetGenesisHash()), facts)
	})
}

// putMigratedOwnStyles stores those of newPartnerRequest by ID, as 178d49d did, which sent no sealed_own_styles.
func (s *testStudio) putMigratedOwnStyles(ids ...string) {
	s.updateRecords(func(batch *records.Batch) {
		for _, id := range ids {
			mixes.OwnStylesByIDTable.Put(batch, id,
				[]*apiv1.StudioWeight{{Studio: "a", Style: "anna", Weight: 0.75}, {Studio: "a", Style: "ben", Weight: 0.25}})
		}
	})
}

func TestMixRecordOutlivesTheStateDirectoryOffline(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester := studios[0]
	blocker := requester.blockGenerators()
	startAgents(studios...)
	selector := getNumberSelector(requester.createMix("coats", "b"))
	blocker.waitUntilReached(t)
	callAgent(studios[1], studios[1].api.VetoMix, selector)
	expected := requester.requireFinalState("coats", stateFailed).GetMix()
	require.NoError(t, requester.agent.mixes.RenameMix(expected.GetSpec().GetNumber(), "spring"))
	requester.removeState()
	cluster.StopNode("node-1")
	requester.startAgent()
	actual := callAgent(requester, requester.api.GetMix, &apiv1.MixSelector{Mix: "spring"})
	require.Positive(t, expected.GetStatus().GetVersion())
	require.Equal(t, expected.String(), actual.GetMix().String())
}

func TestGeneratorWithoutARecordWaitsForTheCoordinator(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester, selector := studios[0], &apiv1.MixSelector{Mix: "coats"}
	startAgents(studios...)
	requester.createMix("coats", "b")
	requester.requireFinalState("coats", stateComplete)
	requester.stopAgent()
	cluster.StopNode("node-1")
	require.NoError(t, os.RemoveAll(store.GetDirectory(requester.config.Home)))
	requester.startAgent()
	require.NotNil(t, callAgent(requester, requester.api.GetMix, selector).GetGenerator(), "the summary has the end")

	requester.removeSummaries()
	require.NoError(t, os.RemoveAll(store.GetDirectory(requester.config.Home)))
	requester.startAgent()
	require.Nil(t, callAgent(requester, requester.api.GetMix, selector).GetGenerator(), "b may have been dropped")
	requester.blockGenerators()
	cluster.StartNode("node-1")
	requester.requireFinalState("coats", stateComplete)
	requester.requireGenerator("coats", "a", "b")
}
