package studio

import (
	"context"
	"fmt"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/localapi"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// A command has no feature level while the coordinator is unreachable, or if the first response overtakes the session's first message.
func TestVetoWithoutASessionEndsTheDepositBesideAStandbyOnlyBelowLevel5(t *testing.T) {
	t.Parallel()
	for _, level := range []uint32{4, 5} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) {
			_, studios := enrollLearningStudiosAtLevel(t, level, 2)
			requester, member := studios[0], studios[1]
			laptop := startLaptop(member.testStudio)
			_, err := laptop.joinStandby(laptop.addStandby())
			require.NoError(t, err)
			startAgents(requester.testStudio)
			requester.agent.compute.SetSuspended(true)
			member.waitForStandingDeposit("a")
			request := newCreateRequest("vetoed", "b")
			request.Model = testDepositModelName
			mix := callAgent(requester.testStudio, requester.api.CreateMix, request)
			laptop.waitForMix(getNumberSelector(mix).GetMix(), "is known to the member", func(*apiv1.LocalMix) bool { return true })
			laptop.stopAgent()

			path := member.config.Home
			credentials, err := pki.OpenCredentials(path)
			require.NoError(t, err)
			openHome := func(use func(localapi.Home) error) error {
				return useRecords(path, func(tables *records.Store) error { return useHome(path, tables, credentials, nil, use) })
			}
			response, err := localapi.NewHomeClient(func(_ context.Context, use func(localapi.Home) error) error {
				return openHome(func(home localapi.Home) error {
					home.Client.Close() // Its calls fail without a timeout.
					return use(home)
				})
			}).VetoMix(t.Context(), connect.NewRequest(getNumberSelector(mix)))
			require.NoError(t, err)
			require.Equal(t, "false", response.Header().Get(agentclient.ConfirmedHeader))
			require.NoError(t, openHome(func(home localapi.Home) error {
				home.BeginSession()
				require.NoError(t, home.Synchronize(member.ctx))
				listed, err := home.Client.ListDeposits(member.ctx)
				require.Equal(t, level < 5, len(listed.GetDeposits()) == 0)
				return err
			}))
		})
	}
}
