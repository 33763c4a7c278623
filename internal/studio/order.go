package studio

// This file keeps promise 3 across restarts: the agent neither trains on nor shows a version that is older than one
// that it trained on or showed before. journal/version-order.md compares the designs.

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// deliverVersion makes the chain's version available to the mix's work. After a crash, or with a lost or old state
// directory, the chain is behind what an earlier process used. resumeVersion is not, because it comes from a linearizable
// read of this process. So the versions below it are only replayed, and no fsync is needed. The caller holds the mutex.
func (m *liveMix) deliverVersion() {
	if m.isCurrent && m.chain.version >= m.resumeVersion && m.chain.version > m.deliveredVersion {
		m.deliveredVersion = m.chain.version
		m.agent.config.Observer.ObserveDelivery(m.spec.GetNumber(), &apiv1.Receipt{Version: m.chain.version, Hash: m.chain.hash})
	}
}

// keepHighWaterMark returns ended with the version and round of held if that is newer. A coordinator that was restored
// from a backup ends a mix at an older version, and the client knows only the statuses of this process.
func keepHighWaterMark(ended *apiv1.Mix, held *apiv1.MixStatus) *apiv1.Mix {
	if ended.GetStatus().GetVersion() >= held.GetVersion() {
		return ended
	}
	merged := proto.CloneOf(ended)
	merged.Status.Version, merged.Status.Round = held.GetVersion(), held.GetRound()
	return merged
}

// syncBeforeShowing makes the versions in message durable if it is a view of mixes, because a restarted agent shows its
// stored records until it has connected. The fsync of any upload since then has the same effect, and saves this one.
func (a *Agent) syncBeforeShowing(message any) error {
	switch message.(type) {
	case *apiv1.LocalMix, *apiv1.ListLocalMixesResponse:
		a.mutex.Lock()
		writeCount := a.progressWriteCount
		a.mutex.Unlock()
		return a.checkStoreError(a.store.SyncThrough(writeCount))
	}
	return nil
}

// viewSyncer applies syncBeforeShowing to every response of the local API.
type viewSyncer struct{ agent *Agent }

func (v viewSyncer) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err == nil {
			err = v.agent.syncBeforeShowing(response.Any())
		}
		return response, err
	}
}

func (v viewSyncer) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return next(ctx, syncingStream{stream, v.agent})
	}
}

func (viewSyncer) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type syncingStream struct {
	connect.StreamingHandlerConn
	agent *Agent
}

func (s syncingStream) Send(message any) error {
	if err := s.agent.syncBeforeShowing(message); err != nil {
		return err
	}
	return s.StreamingHandlerConn.Send(message)
}
