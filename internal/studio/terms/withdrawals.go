// Package terms tracks the partners' styles whose use has ended with a withdrawal. Package drawing enforces the terms.
package terms

import (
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
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

const (
	minCheckInterval = 5 * time.Second
	// intervalPerByte keeps the checks below 1% of a 1 Mbit/s link.
	intervalPerByte = time.Millisecond
	// maxUncheckedDuration is how long an offline agent goes by its last check. checkTimeResolution bounds the writes of that time.
	maxUncheckedDuration, checkTimeResolution = 7 * 24 * time.Hour, time.Hour
	// replacedGeneration marks a mix whose style's name now belongs to another style.
	replacedGeneration = -1
)

var (
	// withdrawalTable is keyed by a style's label. It keeps a withdrawal in force while the coordinator is unreachable.
	withdrawalTable = records.NewTable[bool]("withdrawn-partner-styles")
	// checkTimeTable has, by label, the Unix time in milliseconds of a recent answer of the coordinator.
	checkTimeTable = records.NewTable[int64]("partner-style-check-times")
	// generationTable has the StyleProfile.generation that a mix holds, or replacedGeneration, under the key of formatMixKey.
	generationTable = records.NewTable[int64]("partner-style-generations")
)

func formatMixKey(number uint64, label string) string { return fmt.Sprint(number, " ", label) }

// watchedStyle is a partner's style, and the mixes that hold it.
type watchedStyle struct {
	studio     string
	mixNumbers []uint64
}

// comparison describes the last comparison of a style's mixes with its generation.
type comparison struct {
	generation int64
	mixCount   int
}

// Withdrawals follows the sharing of the styles that the studio holds under ends_with_withdrawal. It is safe for concurrent use.
type Withdrawals struct {
	store        *records.Store
	listPartners func(ctx context.Context, studios ...string) (*apiv1.ListPartnersResponse, error)
	trigger      chan struct{}
	// comparisons belongs to Run, and is keyed by label.
	comparisons map[string]comparison

	mutex sync.Mutex
	// stylesByLabel only grows, and so does each mixNumbers.
	stylesByLabel map[string]watchedStyle
}

// NewWithdrawals returns a tracker that watches no style. listPartners is client.Client.ListNamedPartners.
func NewWithdrawals(
	store *records.Store, listPartners func(context.Context, ...string) (*apiv1.ListPartnersResponse, error),
) *Withdrawals {
	return &Withdrawals{
		store: store, listPartners: listPartners, trigger: make(chan struct{}, 1), comparisons: map[string]comparison{},
		stylesByLabel: map[string]watchedStyle{},
	}
}

// WatchMix adds the styles of one of the studio's own mixes, and checks them at once, because a new mix shows that they are shared again.
func (w *Withdrawals) WatchMix(spec *apiv1.MixSpec) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index, share := range spec.GetRequest().GetCohort() {
		if label := apiv1.FormatLabel(share); spec.GetTerms(index).GetEndsWithWithdrawal() {
			if numbers := w.stylesByLabel[label].mixNumbers; !slices.Contains(numbers, spec.GetNumber()) {
				w.stylesByLabel[label] = watchedStyle{share.GetStudio(), append(numbers, spec.GetNumber())}
			}
			lifecycle.SendTrigger(w.trigger)
		}
	}
}

// HasEnded reports whether a mix may not draw the style of one member. An unreadable record counts as a withdrawal, and so does a
// last check that is older than maxUncheckedDuration.
func (w *Withdrawals) HasEnded(spec *apiv1.MixSpec, memberIndex int) bool {
	if !spec.GetTerms(memberIndex).GetEndsWithWithdrawal() {
		return false
	}
	label := apiv1.FormatLabel(spec.GetRequest().GetCohort()[memberIndex])
	isWithdrawn, _, withdrawalErr := withdrawalTable.Get(w.store, label)
	generation, _, generationErr := generationTable.Get(w.store, formatMixKey(spec.GetNumber(), label))
	checkUnixMs, isChecked, timeErr := checkTimeTable.Get(w.store, label)
	return isWithdrawn || generation == replacedGeneration || (isChecked && measureAge(checkUnixMs) > maxUncheckedDuration) ||
		cmp.Or(withdrawalErr, generationErr, timeErr) != nil
}

func measureAge(unixMs int64) time.Duration { return time.Since(time.UnixMilli(unixMs)).Abs() }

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

// checkStyles changes no result if the coordinator does not answer. A studio that is no longer a member is shared no style.
func (w *Withdrawals) checkStyles(ctx context.Context) (responseBytes int, _ error) {
	w.mutex.Lock()
	watched := maps.Clone(w.stylesByLabel)
	w.mutex.Unlock()
	var studios []string
	err := w.store.Update(func(batch *records.Batch) error {
		for label, style := range watched {
			if studios = append(studios, style.studio); checkTimeTable.IsUnknown(batch, label) {
				checkTimeTable.Put(batch, label, time.Now().UnixMilli())
			}
		}
		return nil
	})
	if err != nil || len(watched) == 0 {
		return 0, err
	}
	response, err := w.listPartners(ctx, slices.Compact(slices.Sorted(slices.Values(studios)))...)
	if err != nil && !errors.Is(err, client.ErrNotAuthorized) {
		return 0, nil //nolint:nilerr // The next check repeats the call.
	}
	shared, isUnconfirmed := map[string]*apiv1.StyleProfile{}, map[string]bool{}
	for _, partner := range response.GetPartners() {
		isUnconfirmed[partner.GetStudio()] = partner.GetIsConsentUnconfirmed()
		for _, style := range partner.GetProfile().GetStyles() {
			shared[apiv1.FormatLabel(&apiv1.Share{Studio: partner.GetStudio(), Style: style.GetStyle()})] = style
		}
	}
	return proto.Size(response), w.store.Update(func(batch *records.Batch) error {
		for label, style := range watched {
			// A rollback of the cluster may have lost the withdrawal, which the owner's report then repeats.
			if isWithdrawn, _, _ := withdrawalTable.Get(batch, label); !isWithdrawn || !isUnconfirmed[style.studio] {
				w.recordCheck(batch, label, style.mixNumbers, shared[label])
			}
		}
		return nil
	})
}

// recordCheck stores the catalogue's entry of a style, which is nil if that is not shared with the studio.
func (w *Withdrawals) recordCheck(batch *records.Batch, label string, mixNumbers []uint64, entry *apiv1.StyleProfile) {
	if checkUnixMs, _, _ := checkTimeTable.Get(batch, label); measureAge(checkUnixMs) > checkTimeResolution {
		checkTimeTable.Put(batch, label, time.Now().UnixMilli())
	}
	// Until its studio has described it, the entry comes from the consent alone, and may be another style of that name.
	if entry != nil && entry.GetRevision()|entry.GetUndersizedRevision() == 0 && entry.GetState() == apiv1.StyleState_STYLE_STATE_UNSPECIFIED {
		return
	}
	withdrawalTable.PutIfChanged(batch, label, entry == nil)
	current := comparison{int64(entry.GetGeneration()), len(mixNumbers)}
	if entry == nil {
		current.generation = 1 // A mix that has never seen a generation counts as one of the first.
	}
	if current.generation == 0 || current == w.comparisons[label] {
		return
	}
	w.comparisons[label] = current
	for _, number := range mixNumbers {
		key := formatMixKey(number, label)
		if held, isKnown, _ := generationTable.Get(batch, key); !isKnown {
			generationTable.Put(batch, key, current.generation)
		} else if held < current.generation {
			generationTable.PutIfChanged(batch, key, replacedGeneration)
		}
	}
}
