package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
)

// AuditRecord says who requested a mix, and whose deltas are in each of its versions.
type AuditRecord struct {
	Mix       uint64        `json:"mix,string"`
	ID        string        `json:"id"`
	Requester string        `json:"requester"`
	Designer  string        `json:"designer"`
	Model     string        `json:"model"`
	State     string        `json:"state"`
	Reason    string        `json:"reason,omitempty"`
	CreatedAt time.Time     `json:"created_at"`
	EndedAt   time.Time     `json:"ended_at,omitzero"`
	Cohort    []AuditMember `json:"cohort"`
	Rounds    []AuditRound  `json:"rounds"`
	// Stages says where the time of an ended mix went.
	Stages []apiv1.StageDuration `json:"stages,omitempty"`
}

// AuditMember is one member of a cohort, with its requested weight.
type AuditMember struct {
	Studio     string  `json:"studio"`
	Style      string  `json:"style,omitempty"`
	Weight     float64 `json:"weight"`
	DropReason string  `json:"drop_reason,omitempty"`
}

// AuditRound is one closed round.
type AuditRound struct {
	Round uint32 `json:"round"`
	// Outcome is "committed", "refused" or "unconfirmed". A refused round created no version. Studios may hold another version than
	// that of an unconfirmed round, which a recovery has failed.
	Outcome string       `json:"outcome"`
	Version uint32       `json:"version,omitempty"`
	Hash    string       `json:"version_hash,omitempty"`
	Deltas  []AuditDelta `json:"deltas"`
}

// AuditDelta identifies one delta.
type AuditDelta struct {
	Studio string `json:"studio"`
	Digest string `json:"digest"`
}

// VisitAuditRecords visits every retained mix with a number above afterMix, oldest first. requestTimeout bounds each
// request, so that the duration of the whole export has no limit.
func (c *Client) VisitAuditRecords(
	ctx context.Context, afterMix uint64, requestTimeout time.Duration, visit func(AuditRecord) error,
) error {
	return c.visitMixPages(ctx, &apiv1.ListMixesRequest{AfterMix: afterMix}, requestTimeout, func(mixes []*apiv1.Mix) error {
		for group := range slices.Chunk(mixes, maxConcurrentAuditRequests) {
			records, err := c.readAuditRecords(ctx, group, requestTimeout)
			if err != nil {
				return err
			}
			for _, record := range records {
				if err := visit(record); err != nil {
					return fmt.Errorf("mix %d: %w", record.Mix, err)
				}
			}
		}
		return nil
	})
}

func (c *Client) visitMixPages(
	ctx context.Context, request *apiv1.ListMixesRequest, timeout time.Duration, visit func([]*apiv1.Mix) error,
) error {
	for {
		requestCtx, cancel := context.WithTimeout(ctx, timeout)
		response, err := callAdmin(requestCtx, c, apiv1connect.AdminServiceClient.ListMixes, request)
		cancel()
		mixes := response.GetMixes()
		if err != nil || len(mixes) == 0 {
			return err
		}
		if err := visit(mixes); err != nil {
			return err
		}
		request = proto.CloneOf(request) // An abandoned attempt may still read it.
		request.AfterMix = mixes[len(mixes)-1].GetSpec().GetNumber()
	}
}

// maxConcurrentAuditRequests keeps an export from costing one round trip per mix.
const maxConcurrentAuditRequests = 32

func (c *Client) readAuditRecords(ctx context.Context, mixes []*apiv1.Mix, timeout time.Duration) ([]AuditRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	records := make([]AuditRecord, len(mixes))
	group, ctx := errgroup.WithContext(ctx)
	for i, mix := range mixes {
		group.Go(func() error {
			receipts, err := c.ListReceipts(ctx, mix.GetSpec().GetNumber())
			if err != nil {
				return fmt.Errorf("mix %d: %w", mix.GetSpec().GetNumber(), err)
			}
			records[i] = newAuditRecord(mix, receipts)
			return nil
		})
	}
	return records, group.Wait()
}

func newAuditRecord(mix *apiv1.Mix, receipts []*apiv1.Receipt) AuditRecord {
	spec, request, status := mix.GetSpec(), mix.GetSpec().GetRequest(), mix.GetStatus()
	record := AuditRecord{
		Mix: spec.GetNumber(), ID: request.GetId(), Requester: spec.GetRequester(), Designer: request.GetDesigner(),
		Model: request.GetModel(),
		State: status.GetState().GetName(), Reason: status.GetReason(), CreatedAt: time.UnixMilli(spec.GetCreatedUnixMs()).UTC(),
		Rounds: []AuditRound{}, Stages: mix.ListStageDurations(),
	}
	if status.GetState().IsFinal() {
		record.EndedAt = time.UnixMilli(status.GetEndedUnixMs()).UTC()
	}
	for i, share := range request.GetCohort() {
		record.Cohort = append(record.Cohort, AuditMember{
			Studio: share.GetStudio(), Style: share.GetStyle(), Weight: float64(share.GetWeightPpm()) / 1e6,
			DropReason: status.GetMembers()[i].GetDropReason(),
		})
	}
	for _, receipt := range receipts {
		round := AuditRound{Round: receipt.GetRound(), Outcome: "refused", Deltas: []AuditDelta{}}
		if receipt.GetIsUnconfirmed() {
			round.Outcome = "unconfirmed"
		} else if receipt.GetVersion() > 0 {
			round.Outcome, round.Version, round.Hash = "committed", receipt.GetVersion(), formatDigest(receipt.GetHash())
		}
		for _, contribution := range receipt.GetContributions() {
			round.Deltas = append(round.Deltas, AuditDelta{
				Studio: record.Cohort[contribution.GetMemberIndex()].Studio, Digest: formatDigest(contribution.GetDigest()),
			})
		}
		record.Rounds = append(record.Rounds, round)
	}
	return record
}

func formatDigest(digest []byte) string { return fmt.Sprintf("sha256:%x", digest) }
