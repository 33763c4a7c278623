package studio

import (
	"context"
	"net"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

// gatedListener calls waitForGate before each write of its connections.
type gatedListener struct {
	net.Listener
	waitForGate func()
}

type gatedConn struct {
	net.Conn
	waitForGate func()
}

func (l gatedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &gatedConn{conn, l.waitForGate}, err
}

func (c gatedConn) Write(data []byte) (int, error) {
	c.waitForGate()
	return c.Conn.Write(data)
}

func TestRepetitionOfAnUnansweredRequestReturnsItsMix(t *testing.T) {
	checkRepetition(t, "coats", false)
}

func TestRepetitionAfterARestartReturnsTheUnansweredMix(t *testing.T) {
	checkRepetition(t, "", true)
}

func checkRepetition(t *testing.T, name string, isRestarted bool) {
	_, studios := enrollLearningStudios(t, 2)
	requester, opened := studios[0], make(chan struct{})
	var isRequested atomic.Bool
	proxy := httptest.NewUnstartedServer(new(countingProxy))
	proxy.Listener = gatedListener{proxy.Listener, func() {
		// The gate closes only with the commit, because a client that has heard nothing for its silence timeout sends no request.
		if isRequested.Load() {
			if listed, err := studios[1].agent.client.ListMixes(requester.ctx, 0); len(listed) > 0 || err != nil {
				<-opened
			}
		}
	}}
	proxy.Start()
	t.Cleanup(proxy.Close)
	requester.config.ProxyURL = proxy.URL
	startAndDeposit(studios...)
	requester.setSharing(&apiv1.Sharing{})
	request := newCreateRequest("m", "b")
	if request.Name = name; isRestarted { // The plan then needs no catalogue, for which the repetition would wait.
		request.Model = testDepositModelName
		request.Weights = []*apiv1.StudioWeight{{Studio: "a", Weight: 1}, {Studio: "b", Weight: 1}}
	}

	isRequested.Store(true)
	openDownlink := sync.OnceFunc(func() {
		isRequested.Store(false)
		close(opened)
	})
	defer openDownlink()
	ctx, cancel := context.WithCancel(requester.ctx)
	var caller sync.WaitGroup
	caller.Go(func() {
		_, err := requester.api.CreateMix(ctx, connect.NewRequest(request))
		assert.Error(t, err)
	})
	var listed []*apiv1.Mix
	coordinatortest.WaitUntil(t, "the coordinator has the mix", func() bool {
		listed, _ = studios[1].agent.client.ListMixes(requester.ctx, 0)
		return len(listed) > 0
	})
	cancel()
	caller.Wait()
	if isRestarted {
		requester.stopAgent()
		requester.startAgent()
		coordinatortest.WaitUntil(t, "the agent has read its data set", func() bool { return requester.getStatus().GetPairCount() > 0 })
	}

	// The agent now refuses that request as a new one. The delay only lets the repetition precede the mix's event.
	require.NoError(t, requester.agent.decisions.Restrict(&policypb.Record{Author: "owner", ForbidsPrivateRequests: new(true)}))
	time.AfterFunc(300*time.Millisecond, openDownlink)
	repeated := callAgent(requester.testStudio, requester.api.CreateMix, request)
	require.Equal(t, listed[0].GetSpec().GetNumber(), repeated.GetMix().GetSpec().GetNumber())
	require.Equal(t, name, repeated.GetName())
}
