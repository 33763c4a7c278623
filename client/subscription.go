package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
)

const (
	// maxDownloadCount hides the round trip between two downloads.
	maxDownloadCount = 4
	// maxEarlyVersionCount is the coordinator's longest tail. Beyond it, a checkpoint replaces the older versions.
	maxEarlyVersionCount = 32
	// downloadRetryDelay follows a download that failed for another reason than a failover.
	downloadRetryDelay = 5 * time.Second
)

// trackedMix is the delivery state of one mix. Neither position nor status ever moves backward.
type trackedMix struct {
	position KnownMix
	// spec and status are nil until the first event.
	spec          *apiv1.MixSpec
	status        *apiv1.MixStatus
	isDownloading bool
	// eventStatus and areVersionsDeferred are those of the last event. A call's result can advance status beyond it.
	eventStatus         *apiv1.MixStatus
	areVersionsDeferred bool
	// isHeld is true from a Hello that has the mix in held_mixes until the mix's next event.
	isHeld bool
	// isUnnamed is true from a Hello that had no space for the mix until the mix's next event. Without one, the mix has ended.
	isUnnamed bool
	// isVersionLost is the field of Event.
	isVersionLost bool
	// earlyVersions arrived in events while an earlier version was missing. They are in ascending order.
	earlyVersions []*apiv1.Version
}

func (m *trackedMix) needsDownload() bool {
	return m.status.GetVersion() > m.position.Version && !m.status.GetState().IsFinal() && !m.areVersionsDeferred && !m.isVersionLost
}

// findLastMissingVersion returns the end of the gap that follows the position.
func (m *trackedMix) findLastMissingVersion() uint32 {
	if len(m.earlyVersions) > 0 {
		return m.earlyVersions[0].GetReceipt().GetVersion() - 1
	}
	return m.status.GetVersion()
}

// subscription merges the session's events and the downloads into one ordered sequence of handler calls.
// The methods that the client calls accept a nil receiver.
type subscription struct {
	client    *Client
	handler   SessionHandler
	ctx       context.Context
	downloads sync.WaitGroup

	mutex         sync.Mutex // guards the fields below, and is held during handler calls
	mixes         map[uint64]*trackedMix
	queuedMixes   map[uint64]*trackedMix // those that wait for a download slot
	downloadCount int
	// requesterDownloadCounts divides downloadCount by the mixes' requesters.
	requesterDownloadCounts map[string]int
	// isFollowUp is set while a second Hello names the ended mixes for which the first had no space.
	isFollowUp bool
}

// RunSession delivers events to handler until ctx ends or a permanent failure occurs, and returns the reason.
// Uploads and skips work with or without it. A nil handler subscribes to nothing.
func (c *Client) RunSession(ctx context.Context, handler SessionHandler) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if handler != nil {
		started := &subscription{
			client: c, handler: handler, ctx: ctx, mixes: map[uint64]*trackedMix{}, queuedMixes: map[uint64]*trackedMix{},
			requesterDownloadCounts: map[string]int{},
		}
		if !c.swapSubscription(nil, started) {
			return errors.New("RunSession is already running with a handler")
		}
		defer func() {
			started.mutex.Lock()
			cancel()
			started.mutex.Unlock()
			started.downloads.Wait()
			c.swapSubscription(started, nil)
		}()
	}
	c.pending.addCall()
	defer c.pending.removeCall()
	supervisor := c.startSupervisor()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-supervisor.ctx.Done():
		return context.Cause(supervisor.ctx)
	}
}

func (c *Client) getSubscription() *subscription {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.subscription
}

func (c *Client) swapSubscription(expected, replacement *subscription) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.subscription != expected {
		return false
	}
	c.subscription = replacement
	if c.stopStream != nil {
		c.stopStream(errResubscribe)
	}
	return true
}

// runLocked calls action under the mutex, unless there is no subscription or it has ended.
func (s *subscription) runLocked(action func()) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() == nil {
		action()
	}
}

func (s *subscription) trackMix(number uint64) *trackedMix {
	if s.mixes[number] == nil {
		s.mixes[number] = &trackedMix{position: KnownMix{Mix: number}}
	}
	return s.mixes[number]
}

func (s *subscription) forgetMix(number uint64) {
	delete(s.mixes, number)
	delete(s.queuedMixes, number)
}

func (s *subscription) addKnownMixes(hello *apiv1.Hello) {
	s.runLocked(func() {
		for _, known := range s.handler.ListKnownMixes() {
			if mix := s.trackMix(known.Mix); known.Version > mix.position.Version {
				mix.position = known
			}
		}
		var previousNumber uint64
		for _, number := range s.selectNamedMixes() {
			mix := s.mixes[number]
			hello.HashPrefixes = append(hello.HashPrefixes, apiv1.GetHashPrefix(mix.position.Hash))
			if mix.isHeld = mix.spec != nil; !mix.isHeld {
				hello.KnownMixes = append(hello.KnownMixes, &apiv1.VersionReference{Mix: number, Version: mix.position.Version})
				continue
			}
			held := cmp.Or(hello.HeldMixes, new(apiv1.HeldMixes))
			held.NumberIncrements = append(held.NumberIncrements, number-previousNumber)
			held.Versions = append(held.Versions, mix.position.Version)
			held.StatusChecksums = append(held.StatusChecksums, mix.eventStatus.ComputeChecksum())
			hello.HeldMixes, previousNumber = held, number
		}
	})
}

// selectNamedMixes returns the ascending numbers for a Hello. Those that the last one has left without an event come first, and then the
// oldest, which end first. Any other that is live gets its events regardless.
func (s *subscription) selectNamedMixes() []uint64 {
	var unnamed, others []uint64
	for _, number := range slices.Sorted(maps.Keys(s.mixes)) {
		if s.mixes[number].isUnnamed {
			unnamed = append(unnamed, number)
		} else {
			others = append(others, number)
		}
	}
	numbers := slices.Concat(unnamed, others)
	for index, number := range numbers {
		s.mixes[number].isHeld, s.mixes[number].isUnnamed = false, index >= apiv1.MaxKnownMixCount
	}
	return slices.Sorted(slices.Values(numbers[:min(len(numbers), apiv1.MaxKnownMixCount)]))
}

func (s *subscription) reportDisconnect(err error) {
	s.runLocked(func() { s.handler.HandleDisconnect(err) })
}

func isOlderStatus(status, other *apiv1.MixStatus) bool {
	return status.GetVersion() < other.GetVersion() || status.GetRound() < other.GetRound() ||
		(other.GetState().IsFinal() && !status.GetState().IsFinal())
}

// MergeStatus returns the newer status. A coordinator that was restored from a backup ends a mix at an older version;
// the result then has its final state and the held version.
func MergeStatus(held, received *apiv1.MixStatus) *apiv1.MixStatus {
	switch {
	case !isOlderStatus(received, held):
		return received
	case held.GetState().IsFinal() || !received.GetState().IsFinal():
		return held
	}
	merged := proto.CloneOf(received)
	merged.Version, merged.Round = held.GetVersion(), held.GetRound()
	return merged
}

// reconcileMix returns the newer of a call's result and the last event, and keeps later events from preceding it.
func (s *subscription) reconcileMix(result *apiv1.Mix) *apiv1.Mix {
	s.runLocked(func() {
		switch mix := s.mixes[result.GetSpec().GetNumber()]; {
		case mix == nil:
		case isOlderStatus(result.GetStatus(), mix.status):
			result = &apiv1.Mix{Spec: result.GetSpec(), Status: MergeStatus(mix.status, result.GetStatus()), Usage: result.GetUsage()}
		case isOlderStatus(mix.status, result.GetStatus()):
			mix.status = result.GetStatus()
		}
	})
	return result
}

// handleResponse fails on a mix's first event without a spec. The next Hello does not hold that mix, so the node sends it. It also
// asks for another Hello once a mix that the last one has omitted turns out to have ended.
func (s *subscription) handleResponse(response *apiv1.SessionResponse, requestTime time.Time) (err error) {
	if len(response.GetEvents()) == 0 && !response.GetIsSynchronized() {
		return nil
	}
	s.runLocked(func() {
		for _, event := range response.GetEvents() {
			if event.GetSpec() == nil && s.trackMix(event.GetMix()).spec == nil {
				err = fmt.Errorf("the first event of mix %d has no spec", event.GetMix())
				return
			}
			s.handleEvent(event, requestTime)
		}
		if response.GetIsSynchronized() {
			for _, number := range response.GetUnknownMixes() {
				if observer, isObserver := s.client.config.Observer.(UnknownMixObserver); isObserver {
					observer.ObserveUnknownMix(number, requestTime, response.GetReceiptRetentionMs())
				}
				s.forgetMix(number)
			}
			for _, number := range response.GetLostMixes() {
				if mix := s.mixes[number]; mix != nil && mix.spec != nil && mix.position.Version > 0 {
					mix.isVersionLost, mix.isHeld = true, true
				}
			}
			s.repeatUnchangedEvents()
			s.handler.HandleSynchronized(response.GetUnknownMixes())
			isUnnamed := func(mix *trackedMix) bool { return mix.isUnnamed }
			if s.isFollowUp = !s.isFollowUp && slices.ContainsFunc(slices.Collect(maps.Values(s.mixes)), isUnnamed); s.isFollowUp {
				err = errResubscribe
			}
		}
		s.startDownloads()
	})
	return err
}

// repeatUnchangedEvents delivers the first events that the session has omitted, and those of lost versions.
func (s *subscription) repeatUnchangedEvents() {
	for _, number := range slices.Sorted(maps.Keys(s.mixes)) {
		if mix := s.mixes[number]; mix.isHeld {
			mix.isHeld = false
			s.handler.HandleEvent(Event{Spec: mix.spec, Status: mix.status, IsVersionLost: mix.isVersionLost})
		}
	}
}

func (s *subscription) handleEvent(event *apiv1.MixEvent, requestTime time.Time) {
	mix := s.trackMix(event.GetMix())
	if spec := event.GetSpec(); spec != nil {
		if mix.spec != nil && !bytes.Equal(mix.spec.GetGenesisHash(), spec.GetGenesisHash()) { // The number was reused.
			s.forgetMix(event.GetMix())
			mix = s.trackMix(event.GetMix())
		}
		mix.spec = spec
	}
	if mix.position.Version == 0 {
		mix.position.Hash = mix.spec.GetGenesisHash()
	}
	s.client.config.Observer.ObserveMix(mix.spec, event.GetStatus(), requestTime)
	mix.status = MergeStatus(mix.status, event.GetStatus())
	mix.isHeld, mix.isUnnamed, mix.eventStatus, mix.areVersionsDeferred = false, false, event.GetStatus(), event.GetAreVersionsDeferred()
	for _, version := range event.GetVersions() {
		s.client.config.Observer.ObserveVersion(event.GetMix(), version)
		index, isPresent := slices.BinarySearchFunc(mix.earlyVersions, version, func(first, second *apiv1.Version) int {
			return cmp.Compare(first.GetReceipt().GetVersion(), second.GetReceipt().GetVersion())
		})
		if !isPresent {
			mix.earlyVersions = slices.Insert(mix.earlyVersions, index, version)
		}
	}
	s.handler.HandleEvent(Event{Spec: mix.spec, Status: mix.status, Versions: s.takeEarlyVersions(mix), IsVersionLost: mix.isVersionLost})
	if event.GetStatus().GetState().IsFinal() {
		s.forgetMix(event.GetMix())
	} else {
		s.queueDownload(mix)
	}
}

// takeEarlyVersions returns those that continue the position. One that does not verify is downloaded again, which
// reports the error.
func (s *subscription) takeEarlyVersions(mix *trackedMix) (accepted []*apiv1.Version) {
	mix.earlyVersions = slices.DeleteFunc(mix.earlyVersions, func(version *apiv1.Version) bool {
		isDue := version.GetReceipt().GetVersion() <= mix.position.Version+1
		if isDue && s.acceptResponse(mix, &apiv1.GetVersionsResponse{Version: version}, nil) {
			accepted = append(accepted, version)
		}
		return isDue
	})
	mix.earlyVersions = slices.Delete(mix.earlyVersions, 0, max(len(mix.earlyVersions)-maxEarlyVersionCount, 0))
	return accepted
}

// acceptResponse reports whether response is the next to deliver. verifiedAfter is nil, or the hash after which a download
// has already verified it.
func (s *subscription) acceptResponse(mix *trackedMix, response *apiv1.GetVersionsResponse, verifiedAfter []byte) bool {
	switch receipt := getReceipt(response); {
	case mix.isVersionLost || !mix.position.isContinuedBy(response):
		return false
	case len(verifiedAfter) > 0 && bytes.Equal(verifiedAfter, mix.position.Hash):
		mix.position.Version, mix.position.Hash = receipt.GetVersion(), receipt.GetHash()
	case mix.position.advanceVersion(response) != nil:
		return false
	}
	s.client.config.Observer.ObserveDelivery(mix.position.Mix, getReceipt(response))
	return true
}

func (s *subscription) queueDownload(mix *trackedMix) {
	if mix.needsDownload() && !mix.isDownloading && s.mixes[mix.position.Mix] == mix {
		s.queuedMixes[mix.position.Mix] = mix
	}
}

func (s *subscription) startDownloads() {
	for mix := s.selectDownload(); mix != nil; mix = s.selectDownload() {
		delete(s.queuedMixes, mix.position.Mix)
		if mix.needsDownload() {
			mix.isDownloading = true
			s.downloadCount++
			s.requesterDownloadCounts[mix.getRequester()]++
			download := &versionDownload{client: s.client, known: mix.position, lastVersion: mix.findLastMissingVersion()}
			if download.lastVersion > download.known.Version+1 {
				download.chunks = new(chunkBuffer)
			}
			s.downloads.Go(func() { s.downloadMix(mix, download) })
		}
	}
}

func (s *subscription) downloadMix(mix *trackedMix, download *versionDownload) {
	position, previous := download.known, download.known
	download.visit = func(response *apiv1.GetVersionsResponse) error {
		s.runLocked(func() { s.deliverResponse(mix, response, previous.Hash) })
		previous = download.known
		return nil
	}
	err := download.run(s.ctx)
	s.runLocked(func() {
		s.downloadCount--
		s.requesterDownloadCounts[mix.getRequester()]--
		s.startDownloads()
	})
	if (err != nil || download.known.Version == position.Version) && s.ctx.Err() == nil {
		s.client.config.Logger.Error("cannot download the versions of a mix; retrying", "mix", position.Mix, "after_version",
			position.Version, "error", err)
		_ = clock.Sleep(s.ctx, downloadRetryDelay)
	}
	s.runLocked(func() {
		mix.isDownloading = false
		s.queueDownload(mix)
		s.startDownloads()
	})
}

func (s *subscription) deliverResponse(mix *trackedMix, response *apiv1.GetVersionsResponse, verifiedAfter []byte) {
	// A version ahead of the status arrives again with its own event, or with the download that follows that event.
	if s.mixes[mix.position.Mix] != mix || getReceipt(response).GetVersion() > mix.status.GetVersion() ||
		!s.acceptResponse(mix, response, verifiedAfter) {
		return
	}
	delivery := Event{Spec: mix.spec, Status: mix.status, Checkpoint: response.GetCheckpoint()}
	if response.GetVersion() != nil {
		delivery.Versions = []*apiv1.Version{response.GetVersion()}
	}
	delivery.Versions = append(delivery.Versions, s.takeEarlyVersions(mix)...)
	s.handler.HandleEvent(delivery)
}
