package partners

// This file lets the deliveries of a new mix arrive with the answer to its request. The revisions are unknown at that time, so each request
// names the generator that the mix will probably reuse. A wrong guess costs the round trip that a mix without a prefetch takes.

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// Prefetch holds the deliveries that are requested together with a mix. Its methods accept a nil receiver.
type Prefetch struct {
	table *prefetchTable
	mixID string
	// deliveries is by member index, and immutable.
	deliveries map[int]*prefetchedDelivery
	requests   []*apiv1.GetDepositRequest
	// membersWithoutDownload is the field of apiv1.StartMixRequest.
	membersWithoutDownload []uint32
}

type prefetchedDelivery struct {
	fileName string
	request  *apiv1.GetDepositRequest
	// mayDownload is set for one delivery of a file at a time, because any held_digest can be outdated.
	mayDownload bool
	// response receives at most one value, and is then closed.
	response chan *apiv1.GetDepositResponse
	isClosed atomic.Bool
}

// setResponse takes nil if there is none. Only its first call has an effect.
func (d *prefetchedDelivery) setResponse(response *apiv1.GetDepositResponse) {
	if !d.isClosed.Swap(true) {
		d.response <- response
		close(d.response)
	}
}

type prefetchTable struct {
	mutex sync.Mutex // guards byMixID. It is taken before that of the cache.
	// byMixID has each Prefetch until its release.
	byMixID map[string]*Prefetch
}

func (t *prefetchTable) findPrefetch(mixID string) *Prefetch {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byMixID[mixID]
}

func (t *prefetchTable) isDownloadingLocked(fileName string) bool {
	for _, prefetch := range t.byMixID {
		for _, delivery := range prefetch.deliveries {
			if delivery.fileName == fileName && delivery.mayDownload {
				return true
			}
		}
	}
	return false
}

// countDownloadsLocked counts the unanswered requests that may download.
func (t *prefetchTable) countDownloadsLocked() (count int) {
	for _, prefetch := range t.byMixID {
		for _, delivery := range prefetch.deliveries {
			if delivery.mayDownload && !delivery.isClosed.Load() {
				count++
			}
		}
	}
	return count
}

// BeginPrefetch precedes the request of a mix, whose version may arrive before the answer. It returns nil if the ID already has a prefetch.
// LearnPartners waits for each of ListRequests until the caller has called AddDelivery or FinishDeliveries.
func (l *Learner) BeginPrefetch(request *apiv1.MixRequest) *Prefetch {
	table := &l.prefetches
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.byMixID[request.GetId()] != nil {
		return nil
	}
	prefetch := &Prefetch{table: table, mixID: request.GetId(), deliveries: map[int]*prefetchedDelivery{}}
	downloadCount := table.countDownloadsLocked()
	for index := 1; index < len(request.GetCohort()); index++ {
		fileName := formatFileName(request, index)
		guess, mayDownload := l.guessDelivery(request, index, fileName), downloadCount < maxDownloadCount && !table.isDownloadingLocked(fileName)
		switch {
		case mayDownload:
			downloadCount++
		case len(guess.GetHeldDigest()) == 0:
			continue // The mix will wait for other downloads or the other's training, which hide its own call.
		default:
			prefetch.membersWithoutDownload = append(prefetch.membersWithoutDownload, uint32(index))
		}
		prefetch.deliveries[index] = &prefetchedDelivery{
			fileName: fileName, request: guess, mayDownload: mayDownload, response: make(chan *apiv1.GetDepositResponse, 1),
		}
		prefetch.requests = append(prefetch.requests, guess)
	}
	// The answers without a download are short, and go first.
	slices.SortStableFunc(prefetch.requests, func(first, second *apiv1.GetDepositRequest) int {
		return len(second.GetHeldDigest()) - len(first.GetHeldDigest())
	})
	if table.byMixID == nil {
		table.byMixID = map[string]*Prefetch{}
	}
	table.byMixID[prefetch.mixID] = prefetch
	return prefetch
}

// guessDelivery returns the request that learnStyle makes if the partner's deposit has not changed.
func (l *Learner) guessDelivery(request *apiv1.MixRequest, memberIndex int, fileName string) *apiv1.GetDepositRequest {
	guess := &apiv1.GetDepositRequest{MemberIndex: uint32(memberIndex), CanDiscardGenerator: true}
	kept, running := l.cache.peekSources(fileName, request.GetCohort()[0].GetStyle())
	if running != nil { // It would not run if the file were usable.
		guess.OriginMix, guess.HeldDigest = running.originMix, running.digest
		return guess
	}
	if bytes.Equal(kept.GetHeadKey(), request.GetHeadKey()) {
		guess.HeldDigest = kept.GetDownload().GetDeposit().GetDigest()
	}
	if isIntact, isKnown := l.config.AreSourcesIntact(kept.GetSources()); len(kept.GetGenerator()) > 0 && (isIntact || !isKnown) {
		guess.OriginMix = kept.GetOriginMix()
	}
	return guess
}

// ListRequests returns the value of StartMixRequest.deposits.
func (p *Prefetch) ListRequests() []*apiv1.GetDepositRequest {
	if p == nil {
		return nil
	}
	return p.requests
}

// ListMembersWithoutDownload returns the value of StartMixRequest.members_without_download.
func (p *Prefetch) ListMembersWithoutDownload() []uint32 {
	if p == nil {
		return nil
	}
	return p.membersWithoutDownload
}

// AddDelivery takes the verified answer to one of ListRequests.
func (p *Prefetch) AddDelivery(memberIndex int, response *apiv1.GetDepositResponse) {
	p.deliveries[memberIndex].setResponse(response)
}

// FinishDeliveries reports that no further answer arrives.
func (p *Prefetch) FinishDeliveries() {
	if p == nil {
		return
	}
	for _, delivery := range p.deliveries {
		delivery.setResponse(nil)
	}
}

// Release makes the answers unavailable to later calls of LearnPartners.
func (p *Prefetch) Release() {
	if p == nil {
		return
	}
	p.table.mutex.Lock()
	defer p.table.mutex.Unlock()
	if p.table.byMixID[p.mixID] == p {
		delete(p.table.byMixID, p.mixID)
	}
}

// takeDelivery waits for the member's answer, and returns it once, with the origin_mix of its request. It returns nil if there is none.
func (p *Prefetch) takeDelivery(ctx context.Context, memberIndex int) (response *apiv1.GetDepositResponse, originMix uint64) {
	if p == nil || p.deliveries[memberIndex] == nil {
		return nil, 0
	}
	select {
	case response = <-p.deliveries[memberIndex].response:
	case <-ctx.Done():
	}
	return response, p.deliveries[memberIndex].request.GetOriginMix()
}
