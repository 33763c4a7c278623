package server_test

import (
	"context"
	"crypto/tls"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/pki/pkitest"
)

func TestRevocationCutsLiveConnections(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 3, 2, largeDeltaBytes)
	revoked := mix.cohort[1]
	session := openRawSession(t, revoked, &apiv1.Hello{IsSubscribed: true})
	receiveUntil(t, session, (*apiv1.SessionResponse).GetIsSynchronized)
	header, payload := mix.newDelta(1, 1)
	upload := sendOffer(cluster.ctx, revoked.newRawClient(cluster.nodes[1]), newOffer(header, payload, 1))
	requireBodyRequest(t, upload)

	cluster.proposeCommand(&statepb.Command{
		Studio: revoked.id, Operation: &statepb.Command_RevokeStudio{RevokeStudio: &statepb.RevokeStudio{}},
	})
	require.ErrorIs(t, <-revoked.sessionResult, client.ErrNotAuthorized)
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(receiveError(session)))
	_, err := upload.Receive()
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err))
	_, err = revoked.GetMix(cluster.ctx, mix.number)
	require.ErrorIs(t, err, client.ErrNotAuthorized)
	partners, err := mix.cohort[0].ListPartners(cluster.ctx)
	require.NoError(t, err)
	require.Empty(t, partners.GetPartners())

	// A new enrollment admits the new key only.
	_, err = cluster.newClient(client.Config{TLS: cluster.enrollKey(revoked.id)}).GetMix(cluster.ctx, mix.number)
	require.NoError(t, err)
	require.ErrorIs(t, revoked.Skip(cluster.ctx, mix.number, 1), client.ErrNotAuthorized)
}

func TestLeaveIsAnsweredBeforeTheConnectionIsCut(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 1, 2, smallDeltaBytes)
	mix.runRounds(1, 12)
	holders, err := mix.cohort[1].Leave(cluster.ctx)
	require.NoError(t, err)
	require.Equal(t, []string{mix.cohort[0].id}, holders)
	require.ErrorIs(t, <-mix.cohort[1].sessionResult, client.ErrNotAuthorized)
	partners, err := mix.cohort[0].ListPartners(cluster.ctx)
	require.NoError(t, err)
	require.Empty(t, partners.GetPartners())
}

func TestPermanentFailureIsReported(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	enrolled, foreign := cluster.enrollKey("enrolled"), pkitest.NewAuthority(t).IssueStudio("enrolled").GetClientTLS()
	foreignCertificate := foreign.Clone()
	foreignCertificate.RootCAs = enrolled.RootCAs
	for name, testCase := range map[string]struct {
		tls      *tls.Config
		expected error
	}{
		"another authority":                {foreign, client.ErrWrongAuthority},
		"certificate of another authority": {foreignCertificate, client.ErrNotAuthorized},
		"key that is not enrolled":         {cluster.authority.IssueStudio("enrolled").GetClientTLS(), client.ErrNotAuthorized},
		"administrator":                    {cluster.authority.IssueAdmin().GetClientTLS(), client.ErrNotAuthorized},
	} {
		rejected := cluster.newClient(client.Config{TLS: testCase.tls})
		require.ErrorIs(t, rejected.RunSession(cluster.ctx, nil), testCase.expected, name)
		_, err := rejected.ListPartners(cluster.ctx)
		require.ErrorIs(t, err, testCase.expected, name)
	}
}

func TestManyStudiosBehindOneAddressStayDistinct(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 1, apiv1.MaxCohortSize, smallDeltaBytes)
	mix.runRounds(1, 1)
	mix.requireFullRounds(1)
	for memberIndex, contribution := range cluster.listReceipts(mix.number)[0].GetContributions() {
		_, payload := mix.newDelta(1, memberIndex)
		require.Equal(t, model.Digest(payload), contribution.GetDigest())
	}
}

func TestConsentCallsActAsTheCaller(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	studios, ctx := cluster.startStudios(3), cluster.ctx
	require.NoError(t, studios[1].SetSharing(ctx, &apiv1.Sharing{IsSharedWithAll: true, RequiresApproval: true}))
	requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST, studios[1].SetSharing(ctx, nil))
	partners, err := studios[0].ListPartners(ctx)
	require.NoError(t, err)
	require.Len(t, partners.GetPartners(), 2)
	require.True(t, partners.GetPartners()[0].GetRequiresApproval())

	mix := cluster.createMix(cluster.registerModel(smallDeltaBytes), 0, studios...)
	requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_NOT_ELIGIBLE, mix.uploadDelta(1, 1))
	_, err = studios[1].ApproveMix(ctx, mix.number)
	require.NoError(t, err)
	require.NoError(t, studios[1].Skip(ctx, mix.number, 1))
	vetoed, err := studios[2].DropMembers(ctx, &apiv1.DropMembersRequest{Mix: mix.number, Studios: []string{studios[2].id}})
	require.NoError(t, err)
	require.False(t, vetoed.GetStatus().GetMembers()[2].IsActive())
}

func TestClientLearnsAddressesAndExplainsOutage(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	announced := make(chan []string, 1)
	seeded := cluster.newClient(client.Config{
		Addresses: cluster.listAddresses()[:1], TLS: cluster.enrollKey("seeded"), OnAddressesChanged: func(addresses []string) {
			announced <- addresses
		},
	})
	go func() { _ = seeded.RunSession(cluster.ctx, nil) }()
	require.ElementsMatch(t, cluster.listAddresses(), <-announced)
	cluster.nodes[0].stop()
	_, err := seeded.ListPartners(cluster.ctx)
	require.NoError(t, err)

	cluster.nodes[1].stop()
	cluster.waitUntil(func() bool {
		ctx, cancel := context.WithTimeout(cluster.ctx, 50*time.Millisecond)
		defer cancel()
		_, err := seeded.ListPartners(ctx)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		return strings.Contains(err.Error(), "has no contact with a leader")
	})
}
