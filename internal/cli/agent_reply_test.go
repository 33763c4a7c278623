package cli

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
)

// stubAgent answers as an agent of 2f407166, which does not wait for the coordinator.
type stubAgent struct {
	apiv1connect.AgentServiceClient
	confirmationTime time.Time
	isStalled        bool
}

func (a stubAgent) GetStatus(ctx context.Context, _ *connect.Request[apiv1.GetAgentStatusRequest]) (*connect.Response[apiv1.AgentStatus], error) {
	if a.isStalled {
		<-ctx.Done()
		return nil, connect.NewError(connect.CodeDeadlineExceeded, ctx.Err())
	}
	return connect.NewResponse(&apiv1.AgentStatus{
		HasUnconfirmedRestriction: time.Now().Before(a.confirmationTime),
		Styles:                    []*apiv1.LocalStyle{{Name: "flats", OfflineUse: apiv1.OfflineUse_OFFLINE_USE_FORBIDDEN}},
	}), nil
}

func (stubAgent) UpdatePolicy(context.Context, *connect.Request[apiv1.StudioPolicy]) (*connect.Response[apiv1.StudioPolicy], error) {
	return connect.NewResponse(&apiv1.StudioPolicy{HoldsAdditions: new(true), AllowsOfflineUse: new(true)}), nil
}

func TestPolicyWaitsForTheConfirmationAndNamesTheExceptions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for delay, expected := range map[time.Duration]error{time.Second: nil, time.Hour: errUnconfirmed} {
			var output strings.Builder
			call := agentCall{ctx: t.Context(), command: attachAgentQuery(&cobra.Command{}, nil), output: &output}
			call.agent = stubAgent{confirmationTime: time.Now().Add(delay)}
			require.ErrorIs(t, updatePolicy(call, &apiv1.StudioPolicy{HoldsAdditions: new(true)}), expected)
			require.Regexp(t, "Offline use is on, except for .*flats", output.String())
		}
	})
}

func TestCommandEndsSoonAfterTheAgentTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, call := time.Now(), agentCall{ctx: t.Context(), agent: stubAgent{isStalled: true}}
		require.ErrorIs(t, waitUntilUnresponsive(call, time.Minute, func() bool { return false }), errAgentUnresponsive)
		require.WithinRange(t, time.Now(), start.Add(time.Minute), start.Add(time.Minute+time.Second))
	})
}

func TestPrintedTextCannotReorderItsLine(t *testing.T) {
	require.Equal(t, "a\ufffdb\ufffdc\u200f", replaceControlCharacters("a\u202eb\u2067c\u200f"))
}
