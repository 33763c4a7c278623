package studio

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model/safetensors"
)

func TestExternalHeadContinuesAfterAnErrorAndARestart(t *testing.T) {
	requester, member := startExternalMix(t)
	defer attachExternalTrainers(requester)()
	executors, granted := member.acquireExternalTask()
	for ; granted.GetTask().GetRound().GetRowCount() == 0; _, granted = member.acquireExternalTask() {
		report := member.buildExternalReport(granted, "")
		report.Result = &apiv1.TrainingResult{Round: &apiv1.RoundResult{LocalState: []byte(granted.GetTrainableTensors()[0])}}
		callAgent(member, executors.CompleteTask, report)
	}
	requireSecondRound := func() {
		executors, granted = member.acquireExternalTask()
		require.EqualValues(t, 1, granted.GetTask().GetRound().GetRowCount())
		require.Equal(t, "head", string(granted.GetTask().GetRound().GetLocalState()))
		tensors, err := safetensors.DecodeTensors(granted.GetTensors())
		require.NoError(t, err)
		for _, tensor := range tensors {
			require.True(t, tensor.Name != "head" || tensor.Values[0] == member.trainer.rowValue, "the row is %v", tensor.Values)
		}
	}
	callAgent(member, executors.CompleteTask, member.buildExternalReport(granted, "out of memory"))
	requireSecondRound()
	member.stopAgent()
	member.startAgent()
	requireSecondRound()
	callAgent(member, executors.CompleteTask, member.buildExternalReport(granted, ""))
	defer attachExternalTrainers(member)()
	requester.requireFinalState("coats", stateComplete)
}
