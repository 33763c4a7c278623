// Package terms tracks the partners' styles whose use has ended with a withdrawal. Package drawing enforces the terms.
package terms

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

const (
	minCheckInterval = 5 * time.Second
	// intervalPerByte keeps the checks below 1% of a 1 Mbit/s link.
	intervalPerByte = time.Millisecond
)

// withdrawalTable is keyed by a style's label. It keeps a withdrawal in force while the coordinator is unreachable.
var withdrawalTable = records.NewTable[bool]("withdrawn-partner-styles")

// Withdrawals follows the sharing of the styles that the studio holds under ends_with_withdrawal. It is safe for concurrent use.
type Withdrawals struct {
	store        *records.Store
	listPartners func(ctx context.Context, studios ...string) (*apiv1.ListPartnersResponse, error)
	trigger      chan struct{}

	mutex sync.Mutex
	// studioByLabel has the watched styles.
	studioByLabel map[string]string
}

// NewWithdrawals returns a tracker that watches no style. listPartners is client.Client.ListNamedPartners.
func NewWithdrawals(
	store *records.Store, listPartners func(context.Context, ...string) (*apiv1.ListPartnersResponse, error),
) *Withdrawals {
	return &Withdrawals{store: store, listPartners: listPartners, trigger: make(chan struct{}, 1), studioByLabel: map[string]string{}}
}

// WatchMix adds the styles of one of the studio's own mixes, and checks them at once, because a new mix shows that they are shared again.
func (w *Withdrawals) WatchMix(spec *apiv1.MixSpec) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index, share := range spec.GetRequest().GetCohort() {
		if spec.GetTerms(index).GetEndsWithWithdrawal() {
			w.studioByLabel[apiv1.FormatLabel(share)] = share.GetStudio()
			lifecycle.SendTrigger(w.trigger)
		}
	}
}

// HasEnded reports whether a mix may not draw the style of one member. An unreadable record counts as a withdrawal.
func (w *Withdrawals) HasEnded(spec *apiv1.MixSpec, memberIndex int) bool {
	if !spec.GetTerms(memberIndex).GetEndsWithWithdrawal() {
		return false
	}
	isWithdrawn, _, err := withdrawalTable.Get(w.store, apiv1.FormatLabel(spec.GetRequest().GetCohort()[memberIndex]))
	return isWithdrawn || err != nil
}

// Run checks the watched styles until ctx ends or the store fails.
func (w *Withdrawals) Run(ctx context.Context) error {
	for {
		responseBytes, err := w.checkStyles(ctx)
		if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-w.trigger:
		case <-time.After(max(minCheckInterval, time.Duration(responseBytes)*intervalPerByte)):
		}
	}
}

// checkStyles changes nothing if the coordinator does not answer. A studio that is no longer a member is shared no style.
func (w *Withdrawals) checkStyles(ctx context.Context) (responseBytes int, _ error) {
	w.mutex.Lock()
	watched := maps.Clone(w.studioByLabel)
	w.mutex.Unlock()
	if len(watched) == 0 {
		return 0, nil
	}
	response, err := w.listPartners(ctx, slices.Compact(slices.Sorted(maps.Values(watched)))...)
	if err != nil && !errors.Is(err, client.ErrNotAuthorized) {
		return 0, nil //nolint:nilerr // The next check repeats the call.
	}
	isShared := map[string]bool{}
	for _, partner := range response.GetPartners() {
		for _, style := range partner.GetProfile().GetStyles() {
			isShared[apiv1.FormatLabel(&apiv1.Share{Studio: partner.GetStudio(), Style: style.GetStyle()})] = true
		}
	}
	return proto.Size(response), w.store.Update(func(batch *records.Batch) error {
		for label := range watched {
			withdrawalTable.PutIfChanged(batch, label, !isShared[label])
		}
		return nil
	})
}
