package studio

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/workerport"
)

func TestAgentAnswersAWorkersAddressPollOnceTheStandbyHasAddresses(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	laptop := startLaptop(studios[0])
	tlsConfig, err := laptop.addWorker("render").config.Token.GetClientTLS()
	require.NoError(t, err)
	transport := &http.Transport{TLSClientConfig: tlsConfig}
	defer transport.CloseIdleConnections()
	pollAddresses := func(ctx context.Context) ([]string, error) {
		request, _ := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+laptop.agent.compute.ListWorkerPortAddresses()[0], nil)
		request.Header = http.Header{workerport.TrainerHeader: {"1"}, workerport.KnownStandbyHeader: {""}}
		response, err := transport.RoundTrip(request)
		if err != nil {
			return nil, err
		}
		return strings.Fields(response.Header.Get(workerport.StandbyHeader)), response.Body.Close()
	}
	ctx, cancel := context.WithTimeout(laptop.ctx, workerport.AddressPollTimeout/20)
	defer cancel()
	_, err = pollAddresses(ctx)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	desk, err := laptop.joinStandby(laptop.addStandby())
	require.NoError(t, err)
	desk.startRoles()
	laptop.waitForStandby()
	addresses, err := pollAddresses(laptop.ctx)
	require.NoError(t, err)
	require.NotEmpty(t, addresses)
}
