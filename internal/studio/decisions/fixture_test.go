package decisions

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/membership"
	"github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

var errConnectionLost = errors.New("connection lost")

// fakeCoordinator has the rules of coordinator/state for one studio.
type fakeCoordinator struct {
	point *apiv1.CommitPoint
	// lastToken outlasts a rollback, as a new generation's tokens differ from all earlier ones.
	lastToken uint64
	// The next commit for which losesReply is true is applied without an answer. One for which delaysRequest is true is kept in
	// delayed instead.
	losesReply, delaysRequest func(*apiv1.CommitDecisionsRequest) bool
	delayed                   []*apiv1.CommitDecisionsRequest
	// deposits holds the subjects of the default style's standing deposits.
	deposits [][]string
	// listsAllIDs turns the compaction of the log off.
	listsAllIDs bool
}

func newFakeCoordinator(sharing *apiv1.Sharing) *fakeCoordinator {
	return &fakeCoordinator{point: &apiv1.CommitPoint{Token: 1, Sharing: sharing}, lastToken: 1}
}

func (c *fakeCoordinator) GetCommitPoint(_ context.Context, known *apiv1.CommitPoint) (*apiv1.CommitPoint, error) {
	point := c.point.CloneVT()
	point.Log = point.Log.ExpandIDs(known.GetLog())
	return point, nil
}

func (c *fakeCoordinator) CommitDecisions(
	ctx context.Context, base *apiv1.CommitPoint, request *apiv1.CommitDecisionsRequest,
) (*apiv1.CommitPoint, error) {
	request = request.CloneVT()
	request.BaseToken = base.GetToken()
	if c.delaysRequest != nil && c.delaysRequest(request) {
		c.delaysRequest, c.delayed = nil, append(c.delayed, request)
		return nil, errConnectionLost
	}
	if err := c.applyRequest(request); err != nil {
		return nil, err
	}
	if c.losesReply != nil && c.losesReply(request) {
		c.losesReply = nil
		return nil, errConnectionLost
	}
	return c.GetCommitPoint(ctx, base)
}

func (c *fakeCoordinator) applyRequest(request *apiv1.CommitDecisionsRequest) error {
	// The limit is low, so that short tests reach it.
	const maxListedIDCount = 8
	if request.GetBaseToken() != c.point.GetToken() || (request.GetIsWidening() && !c.point.GetIsReported()) {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_COMMIT_POINT_OUTDATED, "base_token is outdated")
	}
	next := c.point.CloneVT()
	next.Log = cmp.Or(next.Log, &apiv1.CommittedLog{})
	for _, id := range request.GetIds() {
		if !slices.Contains(next.Log.Ids, id) {
			next.Log.Ids = append(next.Log.Ids, id)
		}
	}
	if next.Sharing = request.GetSharing(); !request.GetIsWidening() {
		next.Sharing = apiv1.IntersectSharing(c.point.GetSharing(), request.GetSharing())
	}
	if next.GetSharing().SizeVT() > 128<<10 || request.GetDigests().SizeVT() > 64<<10 {
		return apiv1.NewInvalidRequest("the consent or the digests exceed their limit")
	}
	isWithdrawn := func(studio string) bool { return !next.GetSharing().IsSharedWith(studio) }
	if slices.Contains(request.GetWithdrawnStyles(), "") || slices.ContainsFunc(c.point.GetSharing().GetStudios(), isWithdrawn) {
		c.deposits = nil
	}
	c.lastToken++
	next.Log.Digests, next.IsReported, next.Token = request.GetDigests(), !request.GetIsPartial(), c.lastToken
	if c.point = next; !c.listsAllIDs {
		next.Log = next.Log.CompactIDs(max(maxListedIDCount, len(request.GetIds())))
	}
	return nil
}

func (c *fakeCoordinator) rollBack(backup *apiv1.CommitPoint) {
	c.lastToken++
	c.point, c.deposits = backup.CloneVT(), nil
	c.point.Token, c.point.Generation, c.point.IsReported = c.lastToken, c.lastToken, false
}

// requireNoError is for the calls that cannot fail on a store in memory.
func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

func mergeRecords(store *records.Store, merged []records.Record) {
	requireNoError(store.Update(func(batch *records.Batch) error {
		batch.Merge(merged...)
		return nil
	}))
}

// openLog starts an offline agent in a home with the given records.
func (c *fakeCoordinator) openLog(stored []records.Record) *Log {
	store := records.NewInMemory()
	mergeRecords(store, stored)
	log, err := Open(Config{Studio: "own", Store: store, Coordinator: c, Logger: slog.New(slog.DiscardHandler)})
	requireNoError(err)
	return log
}

// joinLog is openLog for a home that has just enrolled key.
func (c *fakeCoordinator) joinLog(key string, stored []records.Record) *Log {
	log := c.openLog(stored)
	requireNoError(log.ImportEnrollment([]byte(key+"-fingerprint"), c.point.GetSharing(), time.Now()))
	return log
}

func (l *Log) copyRecords() []records.Record { return l.config.Store.ListRecords() }

func (l *Log) connectSession() error {
	l.BeginSession()
	return l.Synchronize(context.Background())
}

func buildAssignment(status membershippb.Status, pairs ...byte) *membershippb.Change {
	change := &membershippb.Change{Styles: []*membershippb.Style{{}}}
	for _, pair := range pairs {
		change.Assignments = append(change.Assignments,
			&membershippb.Assignment{Sketch: []byte{pair}, StyleId: membership.FormatStyleID(nil), Status: status})
	}
	return change
}

// admitPairs assigns pairs to the default style.
func (l *Log) admitPairs(pairs ...byte) error {
	record := &policypb.Record{Membership: buildAssignment(membershippb.Status_STATUS_ASSIGNED, pairs...)}
	if policy.IsPrivate(l.GetPolicy().Sharing, "") {
		return l.Restrict(record)
	}
	return l.Widen(context.Background(), func(*policy.Policy) (*policypb.Record, error) { return record, nil })
}

func (l *Log) holdPair(pair byte) *policypb.Record {
	record := &policypb.Record{Membership: buildAssignment(membershippb.Status_STATUS_HELD, pair), WithdrawnStyles: []string{""}}
	requireNoError(l.Restrict(record))
	return record
}

func (l *Log) shareWith(studios ...string) error {
	return l.SetSharing(context.Background(), SharingCommand{Author: "owner", Sharing: &apiv1.Sharing{Studios: studios}, MayConfirm: true})
}

// buildMixUpload returns an upload of the default style to a mix of requester.
func buildMixUpload(requester string) policy.Upload {
	return policy.Upload{Mix: &apiv1.MixSpec{Request: &apiv1.MixRequest{Cohort: []*apiv1.Share{{Studio: requester}, {Studio: "own"}}}}}
}
