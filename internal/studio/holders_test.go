package studio

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func TestLeavingListsAHolderThatARestoreHasLost(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	startAgents(studios...)
	restore := backUpCluster(t, cluster)
	requester.createMix("coats", "b")
	requester.requireFinalState("coats", stateComplete)
	require.NoError(t, os.Remove(filepath.Join(pki.GetIdentityDirectory(cluster.GetHome(admin.AdminHomeName)), "latest.roster")))
	restore()
	cluster.WaitUntilServing("restored")
	require.Equal(t, []string{"a"}, callAgent(member, member.api.Leave, &apiv1.LeaveRequest{}).GetStyleHolders())
}
