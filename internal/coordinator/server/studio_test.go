package server_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"sync"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/history"
	"github.com/sketchmix/sketchmix/internal/lab/checker"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/model"
)

// testStudio is an enrolled studio with a subscribed client, whose traffic is recorded.
type testStudio struct {
	*client.Client
	cluster  *testCluster
	id       string
	tls      *tls.Config
	link     *faultyLink
	recorder *history.Recorder
	// sessionResult receives the error of RunSession.
	sessionResult chan error

	mutex                sync.Mutex // guards the fields below
	mixes                map[uint64]*mixView
	synchronizationCount int
	isFenced             bool
}

// mixView is what a studio's handler has received of one mix.
type mixView struct {
	status          *apiv1.MixStatus
	version         uint32
	checkpointCount int
	rowOwners       []uint32
	// firstEventVersionCount is the number of versions that arrived with the mix's first event.
	firstEventVersionCount int
}

func (c *testCluster) listAddresses() []string {
	var addresses []string
	for _, node := range c.nodes {
		addresses = append(addresses, node.peer.ClientAddress)
	}
	return addresses
}

func (c *testCluster) newClient(config client.Config) *client.Client {
	if config.Addresses == nil {
		config.Addresses = c.listAddresses()
	}
	if config.Dial == nil && isSimulated(c.t) {
		config.Dial = dialSocket
	}
	created, err := client.New(config)
	require.NoError(c.t, err)
	c.t.Cleanup(created.Close)
	return created
}

// startStudios returns once the studios are online.
func (c *testCluster) startStudios(count int) []*testStudio {
	first := len(c.studios)
	for i := range count {
		studio := &testStudio{cluster: c, id: fmt.Sprintf("studio-%02d", first+i), link: new(faultyLink), mixes: map[uint64]*mixView{}}
		var err error
		studio.recorder, err = history.OpenRecorder(filepath.Join(c.historyPath, studio.id), studio.id)
		require.NoError(c.t, err)
		c.t.Cleanup(func() { _ = studio.recorder.Close() })
		studio.tls = c.enrollKey(studio.id)
		studio.startClient(client.Config{Dial: studio.link.dialAddress, Observer: studio.recorder})
		c.studios = append(c.studios, studio)
	}
	for _, studio := range c.studios[first:] {
		c.waitUntil(func() bool { return studio.getSynchronizationCount() > 0 })
	}
	return c.studios[first:]
}

// startClient replaces the studio's client, as a restart of its agent would.
func (s *testStudio) startClient(config client.Config) {
	if s.Client != nil {
		s.Close()
		require.ErrorIs(s.cluster.t, <-s.sessionResult, client.ErrClosed)
	}
	config.TLS = s.tls
	started, result := s.cluster.newClient(config), make(chan error, 1)
	s.Client, s.sessionResult = started, result
	go func() { result <- started.RunSession(s.cluster.ctx, s) }()
}

// moveToNode makes the studio reconnect to node. It may fail over to any node afterward.
func (s *testStudio) moveToNode(node *testNode) {
	count := s.getSynchronizationCount()
	s.link.preferredAddress.Store(&node.peer.ClientAddress)
	s.link.cutConnections()
	s.cluster.waitUntil(func() bool { return s.getSynchronizationCount() > count })
	s.link.preferredAddress.Store(nil)
}

// newRawClient returns the generated client, without the checks and retries of package client.
func (s *testStudio) newRawClient(node *testNode, options ...connect.ClientOption) apiv1connect.CoordinatorServiceClient {
	return apiv1connect.NewCoordinatorServiceClient(s.newHTTPClient(), "https://"+node.peer.ClientAddress, options...)
}

func (s *testStudio) newHTTPClient() *http.Client {
	link := new(faultyLink)
	s.cluster.t.Cleanup(link.cutConnections)
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig: s.tls.Clone(), ForceAttemptHTTP2: true,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return link.dialAddress(ctx, address) },
	}}
}

func (s *testStudio) ListKnownMixes() (known []client.KnownMix) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for number, view := range s.mixes {
		if !view.status.GetState().IsFinal() {
			known = append(known, client.KnownMix{Mix: number, Version: view.version})
		}
	}
	return known
}

func (s *testStudio) HandleDisconnect(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isFenced = s.isFenced || apiv1.FindRefusal(err).GetCode() == apiv1.RefusalCode_REFUSAL_CODE_INSTANCE_FENCED
}

func (s *testStudio) wasFenced() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isFenced
}

func (s *testStudio) HandleSynchronized([]uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.synchronizationCount++
}

// HandleEvent asserts promise 3 on every event.
func (s *testStudio) HandleEvent(event client.Event) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t, view := s.cluster.t, s.mixes[event.Spec.GetNumber()]
	if view == nil {
		view = &mixView{firstEventVersionCount: len(event.Versions)}
		s.mixes[event.Spec.GetNumber()] = view
	}
	assert.GreaterOrEqual(t, event.Spec.FindMember(s.id), 0)
	assert.GreaterOrEqual(t, event.Status.GetVersion(), max(view.status.GetVersion(), view.version))
	view.status = event.Status
	if checkpoint := event.Checkpoint; checkpoint != nil {
		assert.Greater(t, checkpoint.GetReceipt().GetVersion(), view.version)
		view.version = checkpoint.GetReceipt().GetVersion()
		view.checkpointCount++
	}
	for _, version := range event.Versions {
		view.version++
		assert.Equal(t, view.version, version.GetReceipt().GetVersion())
		for _, row := range version.GetRows() {
			view.rowOwners = append(view.rowOwners, row.GetMemberIndex())
		}
	}
}

func (s *testStudio) getSynchronizationCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.synchronizationCount
}

func (s *testStudio) getView(mix *testMix) mixView {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if view := s.mixes[mix.number]; view != nil {
		return *view
	}
	return mixView{}
}

func (s *testStudio) waitForVersion(mix *testMix, version uint32) {
	s.cluster.t.Helper()
	s.cluster.waitUntil(func() bool { return s.getView(mix).version >= version })
}

func (s *testStudio) getSentBytes() int {
	sent, _ := s.GetByteCounts()
	return int(sent)
}

type testMix struct {
	cluster *testCluster
	number  uint64
	layout  *model.Layout
	cohort  []*testStudio
}

func (c *testCluster) createMix(layout *model.Layout, budgetBytes int, cohort ...*testStudio) *testMix {
	request := &apiv1.MixRequest{
		Id: fmt.Sprint(c.mixCount.Add(1)), Model: layout.GetManifest().GetName(), BudgetBytes: uint32(budgetBytes),
	}
	for _, studio := range cohort {
		request.Cohort = append(request.Cohort, &apiv1.Share{Studio: studio.id, WeightPpm: 1000})
	}
	created, err := cohort[0].CreateMix(c.ctx, request)
	require.NoError(c.t, err)
	_, err = cohort[0].GetModel(c.ctx, request.Model)
	require.NoError(c.t, err)
	return &testMix{cluster: c, number: created.GetSpec().GetNumber(), layout: layout, cohort: cohort}
}

// newDelta returns a valid delta for a mix in which no round was refused.
func (m *testMix) newDelta(round uint32, seed int) (*apiv1.DeltaHeader, []byte) {
	header := &apiv1.DeltaHeader{Mix: m.number, Round: round, BaseVersion: round - 1, Phase: m.layout.FindPhase(round - 1)}
	return header, loadmodel.GenerateDelta(m.layout, header.Phase, m.number<<32+uint64(round)<<16+uint64(seed))
}

func (m *testMix) uploadDelta(memberIndex int, round uint32) error {
	header, payload := m.newDelta(round, memberIndex)
	return m.cohort[memberIndex].UploadDelta(m.cluster.ctx, header, payload)
}

// runRounds uploads every member's delta for the rounds from first to last. It may run on any goroutine.
func (m *testMix) runRounds(first, last uint32) {
	for round := first; round <= last; round++ {
		var uploads sync.WaitGroup
		for memberIndex := range m.cohort {
			uploads.Go(func() { assert.NoError(m.cluster.t, m.uploadDelta(memberIndex, round)) })
		}
		uploads.Wait()
	}
}

// requireFullRounds requires exactly roundCount rounds, each committed with one delta of every member and delivered to all.
func (m *testMix) requireFullRounds(roundCount int) {
	t := m.cluster.t
	t.Helper()
	receipts := m.cluster.listReceipts(m.number)
	require.Len(t, receipts, roundCount)
	for _, receipt := range receipts {
		require.Equal(t, receipt.GetRound(), receipt.GetVersion())
		require.Len(t, receipt.GetContributions(), len(m.cohort))
	}
	for _, studio := range m.cohort {
		studio.waitForVersion(m, uint32(roundCount))
	}
}

// checkHistory closes the studios' clients and runs the independent checker on what they sent and received.
func (c *testCluster) checkHistory() *checker.Result {
	c.t.Helper()
	var paths []string
	for _, studio := range c.studios {
		studio.Close()
		require.NoError(c.t, studio.recorder.Close())
		paths = append(paths, filepath.Join(c.historyPath, studio.id))
	}
	merged := filepath.Join(c.historyPath, "history.jsonl")
	require.NoError(c.t, history.Merge(merged, paths...))
	result, err := checker.CheckFile(c.ctx, merged)
	require.NoError(c.t, err)
	require.Empty(c.t, result.Violations)
	require.Positive(c.t, result.RecomputedVersionCount)
	return result
}
