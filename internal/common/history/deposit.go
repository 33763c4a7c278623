package history

import (
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// ObserveDeposit implements client.DepositObserver.
func (r *Recorder) ObserveDeposit(request *apiv1.GetDepositRequest, digest []byte, requestTime time.Time) {
	r.writeRecord(KindDeposit, request.GetMix(),
		&Record{MemberIndex: request.GetMemberIndex(), Digest: digest, RequestTimeNs: requestTime.UnixNano()})
}

// ObserveGrant implements client.GrantObserver.
func (r *Recorder) ObserveGrant(digest []byte, mixes []uint64) {
	r.writeRecord(KindCommit, 0, &Record{Digest: digest, ListedMixes: mixes, RequestTimeNs: time.Now().UnixNano()})
}

// ObserveCommit implements client.DepositObserver.
func (r *Recorder) ObserveCommit(previous, next *apiv1.Sharing, withdrawnStyles []string, requestTime time.Time) {
	r.writeRecord(KindCommit, 0,
		&Record{PreviousSharing: previous, Sharing: next, WithdrawnStyles: withdrawnStyles, RequestTimeNs: requestTime.UnixNano()})
}
