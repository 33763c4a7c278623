package partners

// This file downloads each deposit once, however many mixes need it and however often their work restarts. See journal/requester-link.md.

import (
	"context"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
)

const (
	// downloadLifetime is how long a download serves further runs. By then, the style's file usually has it.
	downloadLifetime = time.Minute
	// maxRetainedCount bounds the finished downloads in memory, of at most 400 KB each.
	maxRetainedCount = 64
	// abandonedDownloadTimeout ends a download whose run has ended. Until then it continues, because its bytes are already in flight.
	abandonedDownloadTimeout = 30 * time.Second
)

// downloadKey identifies a deposit with its wrapped key.
type downloadKey struct{ digest, headKey string }

// sharedDownload is in progress until done is closed. response is then nil unless it has the contents of the deposit.
type sharedDownload struct {
	done     chan struct{}
	response *apiv1.GetDepositResponse
}

type downloadTable struct {
	mutex         sync.Mutex // guards the fields below
	downloads     map[downloadKey]*sharedDownload
	retainedCount int
}

// acquireDownload returns the download of key. If isNew is set, the caller must call finishDownload.
func (t *downloadTable) acquireDownload(key downloadKey) (download *sharedDownload, isNew bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if download = t.downloads[key]; download != nil {
		return download, false
	}
	if t.downloads == nil {
		t.downloads = map[downloadKey]*sharedDownload{}
	}
	t.downloads[key] = &sharedDownload{done: make(chan struct{})}
	return t.downloads[key], true
}

// finishDownload takes a nil response after a failure.
func (t *downloadTable) finishDownload(key downloadKey, response *apiv1.GetDepositResponse) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	download := t.downloads[key]
	defer close(download.done)
	if len(response.GetDelta()) > 0 && string(response.GetDeposit().GetDigest()) == key.digest {
		download.response = response
	}
	if download.response == nil || t.retainedCount == maxRetainedCount {
		delete(t.downloads, key)
		return
	}
	t.retainedCount++
	time.AfterFunc(downloadLifetime, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.downloads, key)
		t.retainedCount--
	})
}

func (r *partnerRun) getDownloadKey() downloadKey {
	return downloadKey{string(r.digest), string(r.getSpec().GetRequest().GetHeadKey())}
}

// shareDownload offers a prefetched deposit to the other runs.
func (r *partnerRun) shareDownload(response *apiv1.GetDepositResponse) {
	if _, isNew := r.downloads.acquireDownload(r.getDownloadKey()); isNew {
		r.downloads.finishDownload(r.getDownloadKey(), response)
	}
}

// fetchDeposit answers request, which has no held_digest, and sets r.download unless the member's deposit has ended. If another run has
// downloaded the deposit, request gets a held_digest.
func (r *partnerRun) fetchDeposit(ctx context.Context, request *apiv1.GetDepositRequest) (*apiv1.GetDepositResponse, error) {
	key := r.getDownloadKey()
	if r.isRecovery() {
		return r.runDownload(ctx, request, func(*apiv1.GetDepositResponse) {})
	}
	download, isNew := r.downloads.acquireDownload(key)
	if isNew {
		return r.runDownload(ctx, request, func(response *apiv1.GetDepositResponse) { r.downloads.finishDownload(key, response) })
	}
	if err := lifecycle.WaitForTrigger(ctx, download.done); err != nil {
		return nil, err
	}
	// After a failed download, all its waiters learn at once whether the deposit has ended.
	r.download, request.HeldDigest = download.response, r.digest
	return r.config.Coordinator.UseDeposit(ctx, request)
}

// runDownload calls finish once, with nil after a failure. The call and its slot outlast ctx.
func (r *partnerRun) runDownload(
	ctx context.Context, request *apiv1.GetDepositRequest, finish func(*apiv1.GetDepositResponse),
) (*apiv1.GetDepositResponse, error) {
	if err := r.downloadSlots.Acquire(ctx, 1); err != nil {
		finish(nil)
		return nil, err
	}
	var response *apiv1.GetDepositResponse
	var err error
	callCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer cancel()
		defer r.downloadSlots.Release(1)
		response, err = r.config.Coordinator.UseDeposit(callCtx, request)
		finish(response)
	}()
	if waitErr := lifecycle.WaitForTrigger(ctx, done); waitErr != nil {
		time.AfterFunc(abandonedDownloadTimeout, cancel)
		return nil, waitErr
	}
	if len(response.GetDelta()) > 0 {
		r.download = response
	}
	return response, err
}
