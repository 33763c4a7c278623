package server_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/model"
)

func TestRestrictionBypassesACongestedConnection(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		cluster := startCluster(t, 1)
		studio := cluster.startStudios(1)[0]
		ctx, cancel := context.WithCancel(cluster.ctx)
		var callers sync.WaitGroup
		defer callers.Wait()
		defer cancel()
		restrict := func(name string) time.Duration {
			startTime := time.Now()
			require.NoError(t, studio.SetSharing(ctx, &apiv1.Sharing{Studios: []string{name}}))
			return time.Since(startTime)
		}
		studio.link.uplinkBytesPerSecond.Store(20_000)
		studio.moveToNode(cluster.nodes[0])
		dialCount := studio.link.dialCount.Load()
		restrict("first")
		require.Equal(t, dialCount, studio.link.dialCount.Load(), "an idle connection needs no second one")

		for range 300 {
			callers.Go(func() { _ = studio.SetProfile(ctx, &apiv1.StudioProfile{Description: strings.Repeat("d", 1000)}) })
		}
		time.Sleep(time.Second)
		require.Less(t, restrict("second"), 3*time.Second, "the other calls take 15 s on the simulated clock")
		require.Equal(t, []string{"second"}, cluster.getStudioRecord(studio.id).GetSharing().GetStudios())
		require.Equal(t, dialCount+1, studio.link.dialCount.Load())
	})
}

// startUnreadResponses makes count calls on one connection, whose responses have about 40 KB.
func startUnreadResponses(t *testing.T, cluster *testCluster, count int) (bodies []io.Reader) {
	studio, manifest := cluster.startStudios(1)[0], cluster.registerModel(4000).GetManifest().CloneVT()
	manifest.Name = "incompressible"
	weights, random := make([]float32, manifest.GetTensors()[0].GetShape()[0]), rand.New(rand.NewPCG(1, 1))
	for index := range weights {
		weights[index] = random.Float32()
	}
	definition, err := model.NewModel(manifest, weights, weights)
	require.NoError(t, err)
	cluster.proposeCommand(&statepb.Command{Operation: &statepb.Command_RegisterModel{RegisterModel: definition}})
	link := new(faultyLink)
	t.Cleanup(link.cutConnections)
	transport := &http.Transport{
		TLSClientConfig: studio.tls.Clone(), ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1024},
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return link.dialAddress(ctx, address) },
	}
	for range count {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost,
			"https://"+cluster.nodes[0].peer.ClientAddress+apiv1connect.CoordinatorServiceGetModelProcedure,
			strings.NewReader(fmt.Sprintf(`{"name": %q}`, manifest.GetName())))
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/json")
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		t.Cleanup(func() { _ = response.Body.Close() })
		require.Equal(t, http.StatusOK, response.StatusCode)
		bodies = append(bodies, response.Body)
	}
	return bodies
}

func TestUnreadResponseEndsAndFreesItsMemory(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		cluster := startCluster(t, 1)
		startUnreadResponses(t, cluster, 1)
		time.Sleep(time.Minute)
		require.Positive(t, cluster.sumMetric("sketchmix_admitted_bytes"))
		time.Sleep(time.Minute + time.Second)
		require.Zero(t, cluster.sumMetric("sketchmix_admitted_bytes"))
	})
}

func TestResponseWithItsShareOfASlowConnectionCompletes(t *testing.T) {
	for name, index := range map[string]int{"before the other calls": 0, "after the other calls": 9} {
		t.Run(name, func(t *testing.T) {
			runOnSimulatedClock(t, func(t *testing.T) {
				cluster := startCluster(t, 1)
				body, startTime := startUnreadResponses(t, cluster, 10)[index], time.Now()
				var err error
				for ; err == nil; time.Sleep(4 * time.Second) { // A tenth of 2,560 bytes/s.
					_, err = io.CopyN(io.Discard, body, 1024)
				}
				require.Equal(t, io.EOF, err)
				require.Greater(t, time.Since(startTime), 2*time.Minute)
				time.Sleep(3 * time.Minute)
				require.Zero(t, cluster.sumMetric("sketchmix_admitted_bytes"), "the unread ones have ended")
			})
		})
	}
}
