//go:build unix

package upgrade

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/model"
)

var depositCommitFlag = flag.String("new-deposit-fixture", "", "write testdata/deposits/`COMMIT`.zip and .json with that commit's build")

// createDepositMix builds mix 1 from a deposit of each studio of cohortIDs, and returns its requester.
func (c *cluster) createDepositMix(newObserver func(id string) client.Observer) *client.Client {
	t, ctx := c.t, coordinatortest.NewContext(c.t)
	definition, err := loadmodel.NewModel(400)
	require.NoError(t, err)
	definition.Manifest.Phases[0].RoundCount = 1
	require.NoError(t, c.admin.RegisterModel(ctx, definition))
	layout, err := model.NewLayout(definition)
	require.NoError(t, err)
	request := &apiv1.MixRequest{
		Id: "killed", Model: definition.GetManifest().GetName(), HeadKey: []byte("key"), AllowsPrivateRequester: true, UsesDeposits: true,
	}
	keys := []*apiv1.DepositKey{{Requester: cohortIDs[0], HeadKeyId: apiv1.ComputeHeadKeyID(request.GetHeadKey()), WrappedKey: []byte("key")}}
	var clients []*client.Client
	for index, id := range cohortIDs {
		studio, delta := c.startClient(id, newObserver(id)), loadmodel.GenerateDelta(layout, 0, uint64(index))
		point, err := studio.GetCommitPoint(ctx, nil)
		require.NoError(t, err)
		point, err = studio.CommitDecisions(ctx, point, &apiv1.CommitDecisionsRequest{Ids: []uint64{7, 8}})
		require.NoError(t, err)
		header, payload := &apiv1.DepositHeader{Model: request.GetModel(), DeltaBytes: uint32(len(delta))}, slices.Concat(delta, []byte("head"))
		require.NoError(t, studio.UploadDelta(ctx, &apiv1.DeltaHeader{CommitPoint: point.GetToken(), Deposit: header}, payload))
		require.NoError(t, studio.AddDepositKeys(ctx, point.GetToken(), model.Digest(payload), keys))
		clients, request.Cohort = append(clients, studio), append(request.Cohort, &apiv1.Share{Studio: id, WeightPpm: 1})
	}
	_, err = clients[0].CreateMix(ctx, request)
	require.NoError(t, err)
	return clients[0]
}

func TestWriteNewDepositFixture(t *testing.T) {
	if *depositCommitFlag == "" {
		t.Skip("needs -new-deposit-fixture")
	}
	binary, path := buildCommit(t, *depositCommitFlag), filepath.Join("testdata", "deposits", *depositCommitFlag)
	c := initCluster(t, binary, 1)
	c.restartNodes(binary, c.nodes...)
	c.createDepositMix(func(string) client.Observer { return nil })
	encoded, err := json.Marshal(c.listVersionHashes())
	require.NoError(t, err)
	c.processes["node-1"].Kill()
	c.archiveState(path + ".zip")
	require.NoError(t, os.WriteFile(path+".json", encoded, 0o644))
}

// The logged uploads name their commit points, so the version exists only if the replay computes the same generation and tokens.
func TestKilledNodeKeepsCommitPointsAndDeposits(t *testing.T) {
	paths, err := filepath.Glob("testdata/deposits/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		encoded, err := os.ReadFile(strings.TrimSuffix(path, ".zip") + ".json")
		require.NoError(t, err)
		var expectedHashes [][]byte
		require.NoError(t, json.Unmarshal(encoded, &expectedHashes))
		require.Len(t, expectedHashes, 1)
		c := startFromArchive(t, buildWorkTree(t), path)
		require.Equal(t, expectedHashes, c.listVersionHashes())
		point, err := c.startClient(cohortIDs[1], nil).GetCommitPoint(coordinatortest.NewContext(t), nil)
		require.NoError(t, err)
		require.Equal(t, []uint64{7, 8}, point.GetLog().GetIds())
	}
}
