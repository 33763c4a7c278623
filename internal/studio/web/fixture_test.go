package web_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/webpage/browsertest"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
	"github.com/sketchmix/sketchmix/internal/studio"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
	"github.com/sketchmix/sketchmix/internal/studio/web"
)

const (
	markup = browsertest.Markup
	// syntheticModel needs no data set and no training, for the tests that draw nothing.
	syntheticModel = "synthetic-2000"
	dataSeed       = 1
)

// testStudio is an enrolled studio whose agent runs in the test's process.
type testStudio struct {
	t      *testing.T
	config studio.Config
	// Agent is set by startAgent.
	*studiotest.Agent
}

func enrollSyntheticStudio(t *testing.T, cluster *coordinatortest.Cluster, name string) *testStudio {
	return &testStudio{t: t, config: studio.Config{Home: cluster.EnrollStudio(name).Home, SlotCount: 1,
		Data: styles.RenderedSource{}, ConfigureCompute: simdata.UseLoadModels, NewCodec: simdata.NewLoadCodec,
	}}
}

func enrollTrainingStudio(
	t *testing.T, cluster *coordinatortest.Cluster, name string, styleIndex int, model studio.Model,
) *testStudio {
	enrolled := enrollSyntheticStudio(t, cluster, name)
	enrolled.config.ConfigureCompute, enrolled.config.NewCodec, enrolled.config.Models = nil, nil, []studio.Model{model}
	enrolled.config.Data = simdata.NewDrawnSource(dataSeed, styleIndex, 2*dataset.MinPairCount)
	return enrolled
}

func (s *testStudio) startAgent() *testStudio {
	s.Agent = studiotest.StartAgent(s.t, s.config)
	return s
}

func (s *testStudio) getStatus() *apiv1.AgentStatus {
	return studiotest.CallMethod(s.t, s.GetStatus, &apiv1.GetAgentStatusRequest{})
}

// addDesigner returns the token of a new account.
func (s *testStudio) addDesigner(name string) string {
	return studiotest.CallMethod(s.t, s.AddAccount, &apiv1.Account{Name: name}).GetToken()
}

func (s *testStudio) getOwnerLink() string {
	token, err := agentclient.ReadOwnerToken(s.config.Home)
	require.NoError(s.t, err)
	return web.FormatSignInLink(s.URL, token)
}

func createSyntheticMix(t *testing.T, api apiv1connect.AgentServiceClient, id, partner string) {
	studiotest.CallMethod(t, api.CreateMix,
		&apiv1.CreateLocalMixRequest{Id: id, Name: id, Model: syntheticModel, Weights: []*apiv1.StudioWeight{{Studio: partner}}})
}
