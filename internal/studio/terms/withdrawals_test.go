package terms

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// fakeCatalog has one style, of studio b.
type fakeCatalog struct {
	entry         *apiv1.StyleProfile
	err           error
	isUnconfirmed bool
}

func (c *fakeCatalog) listPartners(context.Context, ...string) (*apiv1.ListPartnersResponse, error) {
	partner := &apiv1.Partner{Studio: "b", Profile: &apiv1.StudioProfile{}, IsConsentUnconfirmed: c.isUnconfirmed}
	if c.entry != nil {
		partner.Profile.Styles = []*apiv1.StyleProfile{c.entry}
	}
	return &apiv1.ListPartnersResponse{Partners: []*apiv1.Partner{partner}}, c.err
}

func newSpec(number uint64) *apiv1.MixSpec {
	return &apiv1.MixSpec{
		Number: number, Request: &apiv1.MixRequest{Cohort: []*apiv1.Share{{Studio: "a"}, {Studio: "b", Style: "capsule"}}},
		MemberTerms: []*apiv1.Terms{{}, {EndsWithWithdrawal: true}},
	}
}

func newEntry(generation uint32) *apiv1.StyleProfile {
	return &apiv1.StyleProfile{Style: "capsule", Revision: 1, Generation: generation}
}

// checkMixes makes one check in a new process, and returns whether each of the mixes 1 to mixCount has ended.
func checkMixes(t *testing.T, store *records.Store, catalog *fakeCatalog, mixCount uint64) (hasEnded []bool) {
	withdrawals := NewWithdrawals(store, catalog.listPartners)
	for index := range mixCount {
		withdrawals.WatchMix(newSpec(index + 1))
	}
	_, err := withdrawals.checkStyles(t.Context())
	require.NoError(t, err)
	for index := range mixCount {
		hasEnded = append(hasEnded, withdrawals.HasEnded(newSpec(index+1), 1))
	}
	return hasEnded
}

func TestOnlyTheSameStyleEndsAWithdrawal(t *testing.T) {
	for _, firstGeneration := range []uint32{0, 1} { // 0 is that of an earlier release.
		store := records.NewInMemory()
		for index, step := range []struct {
			entry    *apiv1.StyleProfile
			expected []bool
		}{
			{newEntry(firstGeneration), []bool{false}},
			{nil, []bool{true}},
			{newEntry(firstGeneration), []bool{false}},
			{nil, []bool{true}},
			{&apiv1.StyleProfile{Style: "capsule"}, []bool{true}},
			{newEntry(2), []bool{true, false}},
			{newEntry(1), []bool{true, false}}, // A new home counts from the beginning.
		} {
			require.Equal(t, step.expected, checkMixes(t, store, &fakeCatalog{entry: step.entry}, uint64(len(step.expected))), "step %d", index)
		}
	}
}

func TestLastCheckExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, online, offline := records.NewInMemory(), &fakeCatalog{entry: newEntry(1)}, &fakeCatalog{err: errors.New("unreachable")}
		for _, first := range []*fakeCatalog{offline, online} {
			require.Equal(t, []bool{false}, checkMixes(t, store, first, 1))
			time.Sleep(6 * 24 * time.Hour)
			require.Equal(t, []bool{false}, checkMixes(t, store, offline, 1))
			time.Sleep(2 * 24 * time.Hour)
			require.Equal(t, []bool{true}, checkMixes(t, store, offline, 1))
		}
	})
}

func TestWithdrawalOutlastsAnUnconfirmedCatalogue(t *testing.T) {
	store := records.NewInMemory()
	require.Equal(t, []bool{false}, checkMixes(t, store, &fakeCatalog{entry: newEntry(1), isUnconfirmed: true}, 1))
	require.Equal(t, []bool{true}, checkMixes(t, store, &fakeCatalog{isUnconfirmed: true}, 1))
	require.Equal(t, []bool{true}, checkMixes(t, store, &fakeCatalog{entry: newEntry(1), isUnconfirmed: true}, 1))
	require.Equal(t, []bool{false}, checkMixes(t, store, &fakeCatalog{entry: newEntry(1)}, 1))
}
