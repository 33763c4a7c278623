package studio

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
)

const sharedStyleName, privateStyleName = "announced", "confidential"

// hasStoredText reports whether a file of the node has text. Its logs are not compressed.
func hasStoredText(t *testing.T, cluster *coordinatortest.Cluster, text string) (isFound bool) {
	require.NoError(t, filepath.WalkDir(cluster.GetHome("node-1"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		contents, err := os.ReadFile(path)
		isFound = isFound || bytes.Contains(contents, []byte(text))
		return err
	}))
	return isFound
}

func TestNameOfAPrivateStyleStaysInTheStudio(t *testing.T) {
	for name, edit := range map[string]func(*apiv1.CreateLocalMixRequest){
		"deposits":    func(*apiv1.CreateLocalMixRequest) {},
		"live rounds": func(request *apiv1.CreateLocalMixRequest) { request.RoundCount = averagedRoundCount },
		"two own styles": func(request *apiv1.CreateLocalMixRequest) {
			request.Weights = append(request.Weights, &apiv1.StudioWeight{Studio: "a", Style: sharedStyleName})
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, studios := enrollLearningStudios(t, 2)
			requester := studios[0]
			source, err := simdata.ParseDrawnData("1:0:0:0:" + sharedStyleName + "," + privateStyleName)
			require.NoError(t, err)
			requester.config.Data = source
			startAgents(requester.testStudio, studios[1].testStudio)
			for style, sharing := range map[string]*apiv1.Sharing{sharedStyleName: {IsSharedWithAll: true}, privateStyleName: {RequiresApproval: true}} {
				callAgent(requester.testStudio, requester.api.SetSharing, &apiv1.SetLocalSharingRequest{Style: style, Sharing: sharing})
			}
			request := newCreateRequest("m", "b")
			request.Style = new(privateStyleName)
			edit(request)
			requireOwnStyle := func(id string) *apiv1.LocalMix {
				requester.requireFinalState(id, stateComplete)
				mix := requester.waitForMix(id, "has a generator", func(mix *apiv1.LocalMix) bool { return mix.GetGenerator() != nil })
				require.Equal(t, privateStyleName, mix.GetMix().GetSpec().GetRequest().GetCohort()[0].GetStyle())
				require.Equal(t, privateStyleName, mix.GetStyles()[0].GetStyle())
				require.Equal(t, privateStyleName, mix.GetGenerator().GetStyles()[0].GetStyle())
				require.Len(t, mix.GetStyles(), len(request.GetWeights())+1)
				return mix
			}
			for range 2 {
				callAgent(requester.testStudio, requester.api.CreateMix, request)
				requireOwnStyle("m")
			}
			callAgent(requester.testStudio, requester.api.RepeatMix, &apiv1.RepeatMixRequest{Mix: "m", Id: "refresh"})
			requireOwnStyle("refresh")
			requester.removeState()
			startAgents(requester.testStudio)
			mix := requireOwnStyle("m")
			requester.withdrawDeposits()

			seen := studios[1].requireFinalState(fmt.Sprint(mix.GetMix().GetSpec().GetNumber()), stateComplete)
			require.NotContains(t, seen.String(), privateStyleName)
			cluster.StopNode("node-1")
			require.True(t, hasStoredText(t, cluster, sharedStyleName))
			require.False(t, hasStoredText(t, cluster, privateStyleName))
		})
	}
}
