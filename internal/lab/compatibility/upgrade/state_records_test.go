//go:build unix

package upgrade

// The other node fixtures have their commands only in the log. These have the state records in the store, and later commands in the log.

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/coordinator/server"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/model"
)

var recordsCommitFlag = flag.String("new-records-fixture", "", "write testdata/records/`COMMIT`.zip with that commit's build")

// standbyOwnerID has the lease and no deposit, and grantorID has no standing deposit.
const standbyOwnerID, grantorID, fixtureWriteSequence = "oslo", "milan", 9

// The restore has skipped these numbers.
const storedReusingMix, loggedReusingMix = 1, 2

var removedHomeKey, standbyHomeKey = bytes.Repeat([]byte{1}, sha256.Size), bytes.Repeat([]byte{2}, sha256.Size)

// commitFirstDecision shows the coordinator that the studio's agent can make deposits.
func commitFirstDecision(t *testing.T, studio *client.Client) *apiv1.CommitPoint {
	ctx := coordinatortest.NewContext(t)
	point, err := studio.GetCommitPoint(ctx, nil)
	require.NoError(t, err)
	point, err = studio.CommitDecisions(ctx, point, &apiv1.CommitDecisionsRequest{Ids: []uint64{1}})
	require.NoError(t, err)
	return point
}

// replaceStandby adds and removes the home with removedHomeKey, and then adds the one with standbyHomeKey.
func (c *cluster) replaceStandby() {
	const instance = 1
	t, ctx, credentials := c.t, coordinatortest.NewContext(c.t), c.enrollStudio(standbyOwnerID)
	agent, err := client.New(client.Config{Addresses: credentials.GetAddresses(), TLS: credentials.GetClientTLS(), Instances: []uint64{instance}})
	require.NoError(t, err)
	defer agent.Close()
	commitFirstDecision(t, agent)
	coordinatortest.WaitUntil(t, "the agent has a session", func() bool { return agent.GetFeatureLevel() > 0 })
	transport := &http.Transport{TLSClientConfig: credentials.GetClientTLS(), ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	service := apiv1connect.NewCoordinatorServiceClient(&http.Client{Transport: transport}, "https://"+c.nodes[0].ClientAddress)
	for _, update := range []*apiv1.UpdateLeaseRequest{
		{Action: apiv1.LeaseAction_LEASE_ACTION_ADD_STANDBY, Standby: &apiv1.StudioHome{KeyFingerprint: removedHomeKey}},
		{Action: apiv1.LeaseAction_LEASE_ACTION_REMOVE_STANDBY},
		{Action: apiv1.LeaseAction_LEASE_ACTION_ADD_STANDBY, Standby: &apiv1.StudioHome{KeyFingerprint: standbyHomeKey, WriteSequence: fixtureWriteSequence}},
	} {
		lease, err := service.GetLease(ctx, newProtocolRequest(&apiv1.GetLeaseRequest{}))
		require.NoError(t, err)
		update.Generation, update.Counter, update.Instance, update.Caller = lease.Msg.Generation, lease.Msg.Counter, instance, &apiv1.StudioHome{}
		_, err = service.UpdateLease(ctx, newProtocolRequest(update))
		require.NoError(t, err)
	}
}

func newProtocolRequest[Message any](message *Message) *connect.Request[Message] {
	request := connect.NewRequest(message)
	request.Header().Set(apiv1.ProtocolHeader, strconv.Itoa(apiv1.MaxProtocolVersion))
	return request
}

// createGrantedMix returns a mix that waits for standbyOwnerID, and to which grantorID has granted its deposit for an earlier one.
func (c *cluster) createGrantedMix(requester *client.Client, request *apiv1.MixRequest) uint64 {
	t, ctx, grantor := c.t, coordinatortest.NewContext(c.t), c.startClient(grantorID, nil)
	point := commitFirstDecision(t, grantor)
	request.Cohort = []*apiv1.Share{{Studio: cohortIDs[0], WeightPpm: 1}, {Studio: grantorID, WeightPpm: 1}, {Studio: standbyOwnerID, WeightPpm: 1}}
	var numbers []uint64
	for index := range 2 {
		request.Id = fmt.Sprint("waiting-", index)
		mix, err := requester.CreateMix(ctx, request)
		require.NoError(t, err)
		numbers = append(numbers, mix.GetSpec().GetNumber())
	}
	definition, err := grantor.GetModel(ctx, request.GetModel())
	require.NoError(t, err)
	layout, err := model.NewLayout(definition)
	require.NoError(t, err)
	delta := loadmodel.GenerateDelta(layout, 0, 2)
	header, payload := &apiv1.DepositHeader{Model: request.GetModel(), DeltaBytes: uint32(len(delta)), Mix: numbers[0]}, slices.Concat(delta, []byte("head"))
	require.NoError(t, grantor.UploadDelta(ctx, &apiv1.DeltaHeader{CommitPoint: point.GetToken(), Deposit: header}, payload))
	keys := []*apiv1.DepositKey{{Requester: cohortIDs[0], HeadKeyId: apiv1.ComputeHeadKeyID(request.GetHeadKey()), WrappedKey: []byte("key")}}
	require.NoError(t, grantor.GrantDeposit(ctx, point.GetToken(), model.Digest(payload), keys, numbers[1:]))
	return numbers[1]
}

func buildReuseReport(origin *apiv1.Mix, reusingMix uint64) *apiv1.Mix {
	return &apiv1.Mix{Spec: origin.GetSpec(), Status: origin.GetStatus(), Usage: &apiv1.MixUsage{ReusingMixes: []uint64{reusingMix}}}
}

func TestWriteNewRecordsFixture(t *testing.T) {
	if *recordsCommitFlag == "" {
		t.Skip("needs -new-records-fixture")
	}
	binary := buildCommit(t, *recordsCommitFlag)
	c, ctx := initCluster(t, binary, 1), coordinatortest.NewContext(t)
	c.restartNodes(binary, c.nodes...)
	c.waitForHighestLevel()
	require.NoError(t, c.admin.WriteBackup(ctx, c.getPath("cluster.backup"))) // Only a restored cluster stores lost mixes.
	c.processes["node-1"].Kill()
	require.NoError(t, os.RemoveAll(c.getPath("node-1")))
	_, err := c.admin.RestoreCluster(ctx, admin.RestoreRequest{BackupPath: c.getPath("cluster.backup"), OutputDirectory: c.directory, Nodes: c.nodes})
	require.NoError(t, err)
	c.restartNodes(binary, c.nodes...)

	requester := c.createDepositMix(func(string) client.Observer { return nil })
	mixes, err := requester.ListMixes(ctx, 0)
	require.NoError(t, err)
	_, err = requester.GetDeposit(ctx, mixes[0].GetSpec().GetNumber(), 1)
	require.NoError(t, err)
	lost, err := requester.CancelMix(ctx, mixes[0].GetSpec().GetNumber())
	require.NoError(t, err)
	require.NoError(t, requester.ReportLostMixes(ctx, []*apiv1.Mix{lost, buildReuseReport(lost, storedReusingMix)}))
	c.replaceStandby()
	granted := c.createGrantedMix(requester, proto.CloneOf(lost.GetSpec().GetRequest()))

	_, err = c.startClient("lima", nil).Leave(ctx) // The purge after a departure flushes the store and truncates the log.
	require.NoError(t, err)
	coordinatortest.WaitUntil(t, "the purge has finished", func() bool {
		output, _ := os.ReadFile(c.getPath("node-1.log"))
		return strings.Contains(string(output), "removed deleted values")
	})
	_, err = requester.DropMembers(ctx, &apiv1.DropMembersRequest{Mix: granted, Studios: []string{standbyOwnerID}})
	require.NoError(t, err)
	require.NoError(t, requester.ReportLostMixes(ctx, []*apiv1.Mix{buildReuseReport(lost, loggedReusingMix)}))
	c.processes["node-1"].Kill()
	require.NoError(t, os.MkdirAll(filepath.Join("testdata", "records"), 0o755))
	c.archiveState(filepath.Join("testdata", "records", *recordsCommitFlag+".zip"))
}

func TestKilledNodeKeepsItsLeaseLostMixAndGrantInTheStore(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/records/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		machine := server.NewStateMachine()
		disk := openArchivedDisk(t, path, machine)
		var granted uint64
		requireReports := func(reusingMixes ...uint64) {
			if filepath.Base(path) == "05b0f8a5.zip" { // That commit stored no reuse.
				reusingMixes = nil
			}
			lost := new(apiv1.ListLostMixesResponse)
			require.NoError(t, machine.View(func(machine *state.Machine, store kv.Reader) error {
				return machine.ListLostMixes(store, cohortIDs[1], nil, lost)
			}))
			require.EqualValues(t, 1+len(reusingMixes), lost.GetTotalCount())
			require.Len(t, lost.GetDeliveries(), 1+len(reusingMixes))
			for index, reusingMix := range append([]uint64{0}, reusingMixes...) {
				require.Equal(t, reusingMix, lost.GetDeliveries()[index].GetReusingMix())
				require.Equal(t, cohortIDs[0], lost.GetDeliveries()[index].GetRequester())
				require.Positive(t, lost.GetDeliveries()[index].GetCreatedUnixMs())
			}
			granted = lost.GetDeliveries()[0].GetMix() + 2
		}
		requireReports(storedReusingMix)
		require.NoError(t, machine.View(func(machine *state.Machine, _ kv.Reader) error {
			lease, err := machine.GetLease(standbyOwnerID)
			require.NoError(t, err)
			require.Equal(t, [][]byte{removedHomeKey}, lease.GetRemovedHomeKeys())
			require.Equal(t, standbyHomeKey, lease.GetStandby().GetKeyFingerprint())
			require.EqualValues(t, fixtureWriteSequence, lease.GetStandby().GetWriteSequence())
			return nil
		}))
		requireVersion := func(expected uint32) {
			require.NoError(t, machine.View(func(machine *state.Machine, store kv.Reader) error {
				mix, err := machine.GetMix(store, cohortIDs[0], granted)
				require.Equal(t, expected, mix.GetStatus().GetVersion())
				require.Equal(t, expected, mix.GetStatus().GetMembers()[1].GetContributionCount())
				return err
			}))
		}
		requireVersion(0)
		stored := disk.GetState()
		lastIndex, err := stored.Log.LastIndex() // A single node commits every entry of its log.
		require.NoError(t, err)
		entries, err := stored.Log.Entries(stored.Checkpoint.Applied.Index+1, lastIndex+1, 1<<30)
		require.NoError(t, err)
		_, err = disk.ApplyTask(protocol.ApplyTask{Entries: entries})
		require.NoError(t, err)
		requireVersion(1) // The drop leaves a cohort whose deposits are stored, if the grant is.
		requireReports(storedReusingMix, loggedReusingMix)
	}
}
