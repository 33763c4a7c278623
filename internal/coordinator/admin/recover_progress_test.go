package admin

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/nodepool"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func TestOverdueRecoveryNeedsEverySurvivorToKnowOfIt(t *testing.T) {
	const epoch, term = 7, 7 << 20
	buildStatus := func(canServe bool, membershipTerm uint64) *apiv1.NodeStatus {
		summary, err := json.Marshal(protocol.LogSummary{
			Version: protocol.Version, Seal: protocol.Seal{Generation: protocol.Generation{Epoch: epoch}},
			Committed: protocol.Membership{Position: protocol.Position{Term: membershipTerm}},
		})
		require.NoError(t, err)
		return &apiv1.NodeStatus{CanServe: canServe, Term: term + 1, Replica: &apiv1.ReplicaStatus{LogSummary: summary}}
	}
	client := &Client{pool: nodepool.New(nil, nil, func() []string { return nil })}
	for name, testCase := range map[string]struct {
		status                            *apiv1.NodeStatus
		isComplete, isCompleteWhenOverdue bool
	}{
		"serves":                    {buildStatus(true, term), true, true},
		"knows and cannot apply it": {buildStatus(false, term), false, true},
		"is unaware":                {buildStatus(false, 2), false, false},
		"is down":                   {nil, false, false},
	} {
		progress := client.summarizeProgress(make([]pki.Node, 2), []*apiv1.NodeStatus{buildStatus(true, term), testCase.status}, term)
		require.Equal(t, testCase.isComplete, progress.isComplete(false), name)
		require.Equal(t, testCase.isCompleteWhenOverdue, progress.isComplete(true), name)
	}
}
