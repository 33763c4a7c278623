package decisions

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

const testRoundTripTime = 200 * time.Millisecond

// distantCoordinator answers each call after testRoundTripTime.
type distantCoordinator struct{ *fakeCoordinator }

func (c distantCoordinator) GetCommitPoint(ctx context.Context, known *apiv1.CommitPoint) (*apiv1.CommitPoint, error) {
	time.Sleep(testRoundTripTime)
	return c.fakeCoordinator.GetCommitPoint(ctx, known)
}

func (c distantCoordinator) CommitDecisions(
	ctx context.Context, base *apiv1.CommitPoint, request *apiv1.CommitDecisionsRequest,
) (*apiv1.CommitPoint, error) {
	time.Sleep(testRoundTripTime)
	return c.fakeCoordinator.CommitDecisions(ctx, base, request)
}

func openDistantLog(t *testing.T) (*fakeCoordinator, *Log) {
	coordinator := newFakeCoordinator(&apiv1.Sharing{Studios: []string{"a"}, RequiresApproval: true})
	log := coordinator.joinLog("first", nil)
	require.NoError(t, log.connectSession())
	log.config.Coordinator = distantCoordinator{coordinator}
	return coordinator, log
}

// approveConcurrently approves one mix per context, in their order. It returns the errors, and the author of each mix's stored approval.
func approveConcurrently(t *testing.T, log *Log, contexts []context.Context) (errs []error, authors map[string]string) {
	errs, authors = make([]error, len(contexts)), map[string]string{}
	var calls sync.WaitGroup
	for index, ctx := range contexts {
		calls.Go(func() {
			errs[index] = log.ApproveMix(ctx, Approval{Author: fmt.Sprint("owner-", index/50), GenesisHash: fmt.Append(nil, index)})
		})
		synctest.Wait()
	}
	calls.Wait()
	stored, err := recordTable.List(log.config.Store)
	require.NoError(t, err)
	for _, record := range stored {
		for _, decision := range record.GetMixes() {
			if record.GetKind() == policypb.Kind_KIND_WIDENING {
				authors[string(decision.GetGenesisHash())] = record.GetAuthor()
			}
		}
	}
	return errs, authors
}

func TestConcurrentApprovalsShareTheirRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, log := openDistantLog(t)
		var contexts []context.Context
		for range 100 {
			contexts = append(contexts, t.Context())
		}
		errs, authors := approveConcurrently(t, log, contexts)
		for index, err := range errs {
			require.NoError(t, err)
			require.Equal(t, fmt.Sprint("owner-", index/50), authors[fmt.Sprint(index)])
		}
	})
}

func TestLateOrAbandonedApprovalEntersNoOtherRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, log := openDistantLog(t)
		late, _ := log.GuardWidenings(t.Context(), "outdated")
		abandoned, cancel := context.WithTimeout(t.Context(), testRoundTripTime/2)
		defer cancel()
		errs, authors := approveConcurrently(t, log, []context.Context{t.Context(), late, abandoned, t.Context()})
		require.ErrorIs(t, errs[1], ErrLateWidening)
		require.Error(t, errs[2])
		require.Equal(t, map[string]string{"0": "owner-0", "3": "owner-0"}, authors)
	})
}

func TestApprovalInAnUnansweredRecordIsRepeatedOrUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		coordinator, log := openDistantLog(t)
		coordinator.losesReply = (*apiv1.CommitDecisionsRequest).GetIsWidening
		abandoned, cancel := context.WithTimeout(t.Context(), 3*testRoundTripTime/2)
		defer cancel()
		errs, _ := approveConcurrently(t, log, []context.Context{t.Context(), abandoned, t.Context()})
		require.ErrorIs(t, errs[0], ErrOutcomeUnknown)
		require.ErrorIs(t, errs[1], ErrOutcomeUnknown)
		require.NoError(t, errs[2])
	})
}
