package studio

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/studio/account"
)

// createNamedMix completes a mix of the studio's own styles for designer, and returns its number.
func (s *testStudio) createNamedMix(designer, id, name string, repeatedMix uint64) uint64 {
	request := newOwnStylesRequest()
	request.Mix.Id, request.Mix.Designer, request.Name, request.RepeatedMix = id, designer, name, repeatedMix
	identities, err := account.IdentityTable.List(s.agent.records)
	require.NoError(s.t, err)
	for _, identity := range identities {
		if identity.Name == designer {
			request.Mix.DesignerId = identity.ID
		}
	}
	created, err := s.agent.mixes.CreateMix(s.ctx, request)
	require.NoError(s.t, err)
	s.requireFinalState(fmt.Sprint("#", created.GetSpec().GetNumber()), stateComplete)
	return created.GetSpec().GetNumber()
}

func (s *testStudio) resolveSelector(selector string) uint64 {
	return callAgent(s, s.api.GetMix, &apiv1.MixSelector{Mix: selector}).GetMix().GetSpec().GetNumber()
}

func TestOwnNumberPrecedesAColleaguesIDOrNameAndDeletesNeither(t *testing.T) {
	_, studio := startStudiosWithOwnStyles(t)
	first, second := studio.createNamedMix("owner", "first", "", 0), studio.createNamedMix("owner", "second", "", 0)
	for number, colleagues := range map[uint64]uint64{
		first:  studio.createNamedMix("maria", fmt.Sprint(first), "", 0),
		second: studio.createNamedMix("maria", "named", fmt.Sprint(second), 0),
	} {
		require.Equal(t, number, studio.resolveSelector(fmt.Sprint(number)))
		_, err := studio.api.DeleteMix(studio.ctx, connect.NewRequest(&apiv1.MixSelector{Mix: fmt.Sprint(number)}))
		require.ErrorContains(t, err, fmt.Sprint("#", number))
		require.ErrorContains(t, err, fmt.Sprint("#", colleagues))
		callAgent(studio, studio.api.DeleteMix, &apiv1.MixSelector{Mix: fmt.Sprint("#", number)})
		require.Equal(t, colleagues, studio.resolveSelector(fmt.Sprint(number)))
	}
}

func TestNameFollowsTheChainOfRefreshes(t *testing.T) {
	_, studio := startStudiosWithOwnStyles(t)
	byColleague := studio.createNamedMix("maria", "spring-2", "Spring", studio.createNamedMix("owner", "spring-1", "Spring", 0))
	studio.createNamedMix("kenji", "unrelated", "Spring", 0)
	require.Equal(t, byColleague, studio.resolveSelector("Spring"))

	original := studio.createNamedMix("owner", "fall", "fall", 0)
	between := studio.createNamedMix("owner", "fall-2", "fall", original)
	latest := studio.createNamedMix("owner", "fall-3", "fall", between)
	callAgent(studio, studio.api.DeleteMix, &apiv1.MixSelector{Mix: "fall-2"})
	require.Equal(t, latest, studio.resolveSelector("fall"))
	_, err := studio.api.DeleteMix(studio.ctx, connect.NewRequest(&apiv1.MixSelector{Mix: "fall"}))
	require.ErrorContains(t, err, fmt.Sprint("#", original))

	studio.createNamedMix("owner", "bold", "Coats", 0)
	studio.createNamedMix("owner", "fine-2", "Coats", studio.createNamedMix("owner", "fine", "Draft", 0))
	_, err = studio.api.GetMix(studio.ctx, connect.NewRequest(&apiv1.MixSelector{Mix: "Coats"}))
	require.ErrorContains(t, err, "2 mixes are named")
}

func TestRepeatedRefreshWithOneIDReturnsOneMix(t *testing.T) {
	_, studio := startStudiosWithOwnStyles(t)
	studio.agent.compute.SetSuspended(true)
	for tenths := 1; tenths <= 8; tenths++ {
		name := fmt.Sprint("blend-", tenths)
		callAgent(studio, studio.api.CreateMix, &apiv1.CreateLocalMixRequest{Name: name, Style: new("anna"), Weights: []*apiv1.StudioWeight{
			{Studio: "a", Style: "anna", Weight: float64(tenths) / 10}, {Studio: "a", Style: "ben", Weight: float64(9-tenths) / 10},
			{Studio: "b", Weight: 0.1},
		}})
		callAgent(studio, studio.api.CancelMix, &apiv1.MixSelector{Mix: name})
		request := &apiv1.RepeatMixRequest{Mix: name, Id: name + "-again"}
		expected := callAgent(studio, studio.api.RepeatMix, request).GetMix().GetSpec().GetNumber()
		require.Equal(t, expected, callAgent(studio, studio.api.RepeatMix, request).GetMix().GetSpec().GetNumber())
	}
}

func TestColleaguesSiblingRefreshIsNotTheCallersMix(t *testing.T) {
	_, studio := startStudiosWithOwnStyles(t)
	original := studio.createNamedMix("owner", "spring-1", "Spring", 0)
	own := studio.createNamedMix("owner", "spring-2", "Spring", original)
	studio.createNamedMix("ana", "spring-3", "Spring", original)
	require.Equal(t, own, studio.resolveSelector("Spring"))

	// The name follows a colleague's refresh of the caller's newest mix, but a change must not reach it unnoticed.
	successor := studio.createNamedMix("ana", "spring-4", "Spring", own)
	require.Equal(t, successor, studio.resolveSelector("Spring"))
	_, err := studio.api.RenameMix(studio.ctx, connect.NewRequest(&apiv1.RenameMixRequest{Mix: "Spring", Name: "Fall"}))
	require.ErrorContains(t, err, fmt.Sprint("#", own))

	token := callAgent(studio, studio.api.AddAccount, &apiv1.Account{Name: "maria"}).GetToken()
	marias := studio.createNamedMix("maria", "coats-1", "Coats", 0)
	studio.createNamedMix("ana", "coats-2", "Coats", marias)
	studio.postWithToken(studio.ctx, apiv1connect.AgentServiceRenameMixProcedure, token, strings.NewReader(`{"mix": "Coats", "name": "Old"}`))
	require.Equal(t, marias, studio.resolveSelector("Old"))
}

func TestRefreshDrawsWithItsPredecessorAndSiblingsAreAmbiguous(t *testing.T) {
	_, studio := startStudiosWithOwnStyles(t)
	original := studio.createNamedMix("owner", "fall-1", "Fall", 0)
	sibling := studio.createNamedMix("ana", "fall-2", "Fall", original)
	marias := studio.createNamedMix("maria", "coats-1", "Coats", 0)
	studio.agent.compute.SetSuspended(true)
	startRefresh := func(designer, id, name string, repeatedMix uint64) {
		request := newOwnStylesRequest()
		request.Mix.Id, request.Mix.Designer, request.Name, request.RepeatedMix = id, designer, name, repeatedMix
		_, err := studio.agent.mixes.CreateMix(studio.ctx, request)
		require.NoError(t, err)
	}
	startRefresh("owner", "fall-3", "Fall", original)
	// The refusal of a deletion lists the mixes among which a drawing chooses.
	_, err := studio.api.DeleteMix(studio.ctx, connect.NewRequest(&apiv1.MixSelector{Mix: "Fall"}))
	require.ErrorContains(t, err, fmt.Sprint("#", original))
	require.NotContains(t, err.Error(), fmt.Sprint("#", sibling))

	startRefresh("maria", "coats-2", "Coats", marias)
	startRefresh("ana", "coats-3", "Coats", marias)
	_, err = studio.api.CancelMix(studio.ctx, connect.NewRequest(&apiv1.MixSelector{Mix: "Coats"}))
	require.ErrorContains(t, err, "coats-2")
}

func TestRenamingByNameIncludesTheRefreshedMixes(t *testing.T) {
	_, studio := startStudiosWithOwnStyles(t)
	original := studio.createNamedMix("owner", "spring-1", "Spring", 0)
	refresh := studio.createNamedMix("owner", "spring-2", "Spring", original)
	callAgent(studio, studio.api.RenameMix, &apiv1.RenameMixRequest{Mix: "Spring", Name: "Fall"})
	require.Equal(t, refresh, studio.resolveSelector("Fall"))
	_, err := studio.api.GetMix(studio.ctx, connect.NewRequest(&apiv1.MixSelector{Mix: "Spring"}))
	require.ErrorContains(t, err, "no mix has")

	callAgent(studio, studio.api.RenameMix, &apiv1.RenameMixRequest{Mix: "spring-2", Name: "Winter"})
	require.Equal(t, original, studio.resolveSelector("Fall"), "an ID selects one mix")
}
