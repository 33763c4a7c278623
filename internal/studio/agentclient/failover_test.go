package agentclient

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
)

// fakeHome answers every call with an empty message. All servers of httptest have one key, like a studio's homes.
type fakeHome struct {
	*httptest.Server
	// isAsleep holds each request, and isStandby refuses it.
	isAsleep, isStandby atomic.Bool
	// header holds the HomesHeader of both homes.
	header *atomic.Value
	// isAlone omits HomesHeader.
	isAlone atomic.Bool
	// writeCount counts the received writes, and onWrite runs for each.
	writeCount atomic.Int64
	onWrite    func()
	// download, if set, answers DownloadGenerator.
	download http.Handler
}

// startHomes returns a target whose cache knows both homes, as after an earlier command.
func startHomes(t *testing.T, formatKey func(key []byte) string) (agent, standby *fakeHome, target Target) {
	var header atomic.Value
	startHome := func() *fakeHome {
		home := &fakeHome{header: &header, onWrite: func() {}}
		home.Server = httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if !home.isAlone.Load() {
				writer.Header().Set(HomesHeader, header.Load().(string))
			}
			if home.isStandby.Load() {
				writer.Header().Set(NotActingHeader, NotExecuted)
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			} else if home.download != nil && path.Base(request.URL.Path) == "DownloadGenerator" {
				home.download.ServeHTTP(writer, request)
				return
			} else if path.Dir(request.URL.Path) != "/" && !IsReadProcedure(request.URL.Path) {
				home.writeCount.Add(1)
				home.onWrite()
			}
			if writer.Header().Set("Content-Type", request.Header.Get("Content-Type")); home.isAsleep.Load() {
				if name := path.Base(request.URL.Path); name == "ListMixes" || name == "DownloadGenerator" {
					writer.(http.Flusher).Flush()
				}
				<-t.Context().Done()
			} else if path.Base(request.URL.Path) == "DownloadGenerator" {
				_, _ = writer.Write([]byte("\x02\x00\x00\x00\x02{}")) // The end of a stream.
			}
		}))
		t.Cleanup(home.Close)
		return home
	}
	agent, standby = startHome(), startHome()
	standby.isStandby.Store(true)
	header.Store(fmt.Sprint(formatKey(agent.Certificate().RawSubjectPublicKeyInfo), " ", agent.URL, " ", standby.URL))
	target = Target{URL: agent.URL, Token: "token", Fingerprint: formatDigest(agent.Certificate().Raw), CacheDirectory: t.TempDir()}
	_, err := newTestClient(t, target).GetStatus(t.Context(), connect.NewRequest(&apiv1.GetAgentStatusRequest{}))
	require.NoError(t, err)
	return agent, standby, target
}

func formatDigest(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

func newTestClient(t *testing.T, target Target) *Client {
	client, err := target.NewClient()
	require.NoError(t, err)
	return client
}

func addAccount(ctx context.Context, client *Client) error {
	_, err := client.AddAccount(ctx, connect.NewRequest(&apiv1.Account{Name: "ana"}))
	return err
}

func TestUnexecutedWriteGoesToTheSuccessor(t *testing.T) {
	t.Parallel()
	for name, endAgent := range map[string]func(*fakeHome){
		"stopped": (*fakeHome).Close, "deposed": func(agent *fakeHome) { agent.isStandby.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			agent, standby, target := startHomes(t, formatDigest)
			endAgent(agent)
			standby.isStandby.Store(false)
			require.NoError(t, addAccount(t.Context(), newTestClient(t, target)))
			require.EqualValues(t, []int64{0, 1}, []int64{agent.writeCount.Load(), standby.writeCount.Load()})
			require.Equal(t, standby.URL, newTestClient(t, target).transport.listEndpoints()[0].url)
		})
	}
}

func TestOnlyARepeatableWriteIsSentTwice(t *testing.T) {
	t.Parallel()
	createMix := func(id string) func(context.Context, *Client) error {
		return func(ctx context.Context, client *Client) error {
			_, err := client.CreateMix(ctx, connect.NewRequest(&apiv1.CreateLocalMixRequest{Id: id}))
			return err
		}
	}
	for name, write := range map[string]func(context.Context, *Client) error{
		"account": addAccount, "mix without an ID": createMix(""), "mix with an ID": createMix("coats"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			agent, standby, target := startHomes(t, formatDigest)
			agent.onWrite = func() {
				agent.isAsleep.Store(true)
				standby.isStandby.Store(false)
			}
			if err := write(t.Context(), newTestClient(t, target)); name == "mix with an ID" {
				require.NoError(t, err)
				require.EqualValues(t, 1, standby.writeCount.Load())
			} else {
				require.ErrorContains(t, err, "may or may not have taken effect")
				require.Zero(t, standby.writeCount.Load())
			}
		})
	}
}

func TestAbortedReadIsRepeatedAtAStandbyWithoutLANAddresses(t *testing.T) {
	t.Parallel()
	for _, hasSentHeader := range []bool{false, true} {
		var requestCount atomic.Int64
		standby := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set(HomesHeader, formatDigest(nil))
			writer.Header().Set("Content-Type", request.Header.Get("Content-Type"))
			if request.URL.Path != ProbePath && requestCount.Add(1) == 2 {
				if hasSentHeader {
					writer.(http.Flusher).Flush()
				}
				panic(http.ErrAbortHandler)
			}
		}))
		t.Cleanup(standby.Close)
		client := newTestClient(t, Target{URL: standby.URL, Token: "token", Fingerprint: formatDigest(standby.Certificate().Raw)})
		for range 2 {
			_, err := client.GetStatus(t.Context(), connect.NewRequest(&apiv1.GetAgentStatusRequest{}))
			require.NoError(t, err)
		}
		require.EqualValues(t, 3, requestCount.Load())
	}
}

func TestServerWithAnotherKeyGetsNoToken(t *testing.T) {
	t.Parallel()
	agent, standby, target := startHomes(t, func([]byte) string { return formatDigest(nil) })
	agent.Close()
	standby.isStandby.Store(false)
	_, err := newTestClient(t, target).transport.listEndpoints()[1].probeHome(t.Context())
	require.ErrorContains(t, err, "no home of this studio")
}

func TestCallFailsEarlyIfNoHomeRuns(t *testing.T) {
	t.Parallel()
	agent, standby, target := startHomes(t, formatDigest)
	agent.Close()
	standby.Close()
	ctx, cancel := context.WithTimeout(t.Context(), TakeoverTimeout/2)
	defer cancel()
	require.True(t, isDialError(addAccount(ctx, newTestClient(t, target))))
	require.NoError(t, ctx.Err())
}

func TestSuccessorStaysKnownAfterTheAgentIsRemoved(t *testing.T) {
	t.Parallel()
	agent, standby, target := startHomes(t, formatDigest)
	agent.Close()
	standby.isStandby.Store(false)
	standby.isAlone.Store(true)
	for range 3 {
		require.NoError(t, addAccount(t.Context(), newTestClient(t, target)))
	}
}

func TestHomeMayPresentAnotherCertificateOfTheKey(t *testing.T) {
	t.Parallel()
	_, _, target := startHomes(t, formatDigest)
	known := target.readKnownHomes()
	target.Fingerprint = formatDigest([]byte("the certificate of a replaced machine"))
	require.ErrorContains(t, addAccount(t.Context(), newTestClient(t, target)), "another fingerprint")
	target.writeKnownHomes(known)
	_, err := newTestClient(t, target).transport.listEndpoints()[0].probeHome(t.Context())
	require.NoError(t, err)
}

func TestReadIsRepeatedAfterHalfAResponse(t *testing.T) {
	t.Parallel()
	agent, standby, target := startHomes(t, formatDigest)
	agent.isAsleep.Store(true)
	standby.isStandby.Store(false)
	_, err := newTestClient(t, target).ListMixes(t.Context(), connect.NewRequest(&apiv1.ListLocalMixesRequest{}))
	require.NoError(t, err)
}

func TestDownloadIsRepeatedAfterHalfAResponse(t *testing.T) {
	t.Parallel()
	agent, standby, target := startHomes(t, formatDigest)
	agent.isAsleep.Store(true)
	standby.isStandby.Store(false)
	stream, err := newTestClient(t, target).DownloadGenerator(t.Context(), connect.NewRequest(&apiv1.ExportGeneratorRequest{}))
	require.NoError(t, err)
	defer stream.Close()
	require.False(t, stream.Receive())
	require.NoError(t, stream.Err())
}

func TestCallOutlastsAMomentWithoutARunningHome(t *testing.T) {
	t.Parallel()
	agent, standby, target := startHomes(t, formatDigest)
	standby.Close()
	client := newTestClient(t, target)
	var dialCount atomic.Int64
	client.transport.listEndpoints()[0].transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if dialCount.Add(1) <= 3 {
			return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	require.NoError(t, addAccount(t.Context(), client))
	require.EqualValues(t, 1, agent.writeCount.Load())
}

func TestLongCallLearnsAndKeepsANewAddress(t *testing.T) {
	t.Parallel()
	const newURL = "https://127.0.0.1:1"
	agent, _, target := startHomes(t, formatDigest)
	isKnown := func() bool { return slices.Contains(target.readKnownHomes().listURLs(), newURL) }
	agent.onWrite = func() { // The response already has the earlier header.
		agent.header.Store(agent.header.Load().(string) + " " + newURL)
		assert.Eventually(t, isKnown, TakeoverTimeout, 10*time.Millisecond)
	}
	require.NoError(t, addAccount(t.Context(), newTestClient(t, target)))
	require.True(t, isKnown())
}

func TestStandbyWithoutAnAddressIsKnown(t *testing.T) {
	t.Parallel()
	agent, _, target := startHomes(t, formatDigest)
	client := newTestClient(t, target)
	agent.header.Store(formatDigest(agent.Certificate().RawSubjectPublicKeyInfo))
	for _, isAlone := range []bool{false, true} {
		agent.isAlone.Store(isAlone)
		require.NoError(t, addAccount(t.Context(), client))
		require.Equal(t, !isAlone, client.HasStandby())
	}
}

func TestLongCallFollowsAStandbyThatJoinsMeanwhile(t *testing.T) {
	t.Parallel()
	agent, standby, target := startHomes(t, formatDigest)
	target.writeKnownHomes(knownHomes{})
	agent.isAlone.Store(true)
	agent.onWrite = func() {
		agent.isAlone.Store(false)
		assert.Eventually(t, target.IsStandbyKnown, TakeoverTimeout, 10*time.Millisecond)
		agent.isAsleep.Store(true)
		standby.isStandby.Store(false)
	}
	ctx, cancel := context.WithTimeout(t.Context(), TakeoverTimeout)
	defer cancel()
	_, err := newTestClient(t, target).CreateMix(ctx, connect.NewRequest(&apiv1.CreateLocalMixRequest{Id: "coats"}))
	require.NoError(t, err)
	require.EqualValues(t, 1, standby.writeCount.Load())
}

func TestDownloadIsRepeatedIfItsAgentIsCutOffMidway(t *testing.T) {
	t.Parallel()
	agent, standby, target := startHomes(t, formatDigest)
	standby.isStandby.Store(false)
	agent.download = connect.NewServerStreamHandler(apiv1connect.AgentServiceDownloadGeneratorProcedure,
		func(_ context.Context, _ *connect.Request[apiv1.ExportGeneratorRequest], stream *connect.ServerStream[apiv1.ExportGeneratorResponse]) error {
			assert.NoError(t, stream.Send(&apiv1.ExportGeneratorResponse{Safetensors: []byte("first part")}))
			agent.isStandby.Store(true)
			cutOff := connect.NewError(connect.CodeUnavailable, errors.New("cut off"))
			cutOff.Meta().Set(NotActingHeader, MaybeExecuted)
			return cutOff
		}, connect.WithCompressMinBytes(math.MaxInt))
	stream, err := newTestClient(t, target).DownloadGenerator(t.Context(), connect.NewRequest(&apiv1.ExportGeneratorRequest{}))
	require.NoError(t, err)
	defer stream.Close()
	require.False(t, stream.Receive())
	require.NoError(t, stream.Err())
}

func TestLateResponseDoesNotRemoveAReplacedStandby(t *testing.T) {
	t.Parallel()
	agent, standby, target := startHomes(t, formatDigest)
	client := newTestClient(t, target)
	agent.isAlone.Store(true)
	agent.onWrite = func() { // The new standby has the address of the removed one.
		agent.isAlone.Store(false)
		_, err := client.GetStatus(t.Context(), connect.NewRequest(&apiv1.GetAgentStatusRequest{}))
		assert.NoError(t, err)
	}
	require.NoError(t, addAccount(t.Context(), client))
	require.Contains(t, target.readKnownHomes().listURLs(), standby.URL)
}
