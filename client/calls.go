package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
)

type service = apiv1connect.CoordinatorServiceClient

type unaryMethod[Request, Response any] = func(service, context.Context, *connect.Request[Request]) (*connect.Response[Response],
	error)

func callUnary[Request, Response any](
	ctx context.Context, client *Client, method unaryMethod[Request, Response], request *Request,
) (message *Response, err error) {
	err = callWithEpoch(ctx, client, request, func(ctx context.Context, conn *connection, attempt *connect.Request[Request]) error {
		response, err := method(conn.service, ctx, attempt)
		if err == nil {
			message = response.Msg
		}
		return err
	})
	return message, err
}

// callWithEpoch is callWithFailover for a request that may be a command.
func callWithEpoch[Request any](
	ctx context.Context, client *Client, request *Request, send func(context.Context, *connection, *connect.Request[Request]) error,
) error {
	if err := client.prepareCommand(ctx, request); err != nil {
		return err
	}
	sendAttempt := func(ctx context.Context, conn *connection) error {
		attempt, epoch := connect.NewRequest(request), client.epoch.Load()
		attempt.Header().Set(apiv1.EpochHeader, fmt.Sprintf("%x,%x", client.token, epoch))
		err := send(ctx, conn, attempt)
		switch {
		case err == nil:
		case connect.CodeOf(err) == connect.CodeUnimplemented:
			return apiv1.NewLevelRefusal()
		case isCommitPossible(err):
			client.epoch.CompareAndSwap(epoch, epoch+1)
		}
		return err
	}
	if !isRestrictionRequest(request) {
		return client.callWithFailover(ctx, sendAttempt)
	}
	return client.callWithFailover(ctx, func(ctx context.Context, conn *connection) error {
		return client.sendWithBypass(ctx, conn, proto.Size(any(request).(proto.Message)), sendAttempt)
	})
}

// isCommitPossible reports whether an attempt that failed with err may still be applied. A node also ends a call in
// progress with a refusal when it fences the agent.
func isCommitPossible(err error) bool {
	refusal := rpc.DecodeRefusal(err)
	return refusal == nil || refusal.GetCode() == apiv1.RefusalCode_REFUSAL_CODE_INSTANCE_FENCED
}

func callForMix[Request any](
	ctx context.Context, client *Client, method unaryMethod[Request, apiv1.MixResponse], request *Request,
) (*apiv1.Mix, error) {
	requestTime := time.Now()
	response, err := callUnary(ctx, client, method, request)
	if err != nil {
		return nil, err
	}
	return client.acceptMix(response.GetMix(), requestTime), nil
}

// acceptMix records a mix that a call returned, and replaces its status if an event has overtaken the response.
func (c *Client) acceptMix(mix *apiv1.Mix, requestTime time.Time) *apiv1.Mix {
	c.config.Observer.ObserveMix(mix.GetSpec(), mix.GetStatus(), requestTime)
	return c.getSubscription().reconcileMix(mix)
}

// CreateMix creates a mix, or returns the one that an equal request has created.
func (c *Client) CreateMix(ctx context.Context, request *apiv1.MixRequest) (*apiv1.Mix, error) {
	return callForMix(ctx, c, service.CreateMix, &apiv1.CreateMixRequest{Request: request})
}

// GetMix returns a mix that includes the studio.
func (c *Client) GetMix(ctx context.Context, mix uint64) (*apiv1.Mix, error) {
	return callForMix(ctx, c, service.GetMix, &apiv1.MixReference{Mix: mix})
}

// ListMixes returns one page of mixes with numbers above afterMix, and none after the last page.
func (c *Client) ListMixes(ctx context.Context, afterMix uint64) ([]*apiv1.Mix, error) {
	requestTime := time.Now()
	response, err := callUnary(ctx, c, service.ListMixes, &apiv1.ListMixesRequest{AfterMix: afterMix})
	if err == nil {
		c.restoreUnixMs.Store(response.GetRestoreUnixMs())
	}
	mixes := response.GetMixes()
	if err == nil && len(mixes) == 0 {
		holders := response.GetStyleHolders()
		for _, held := range response.GetHeldStyles() {
			holders = append(holders, fmt.Sprintf("%s/%s/%d", held.GetHolder(), held.GetStyle(), held.GetMix()))
		}
		c.styleHolders.Store(&holders)
	}
	numbers := make([]uint64, len(mixes))
	for i, mix := range mixes {
		numbers[i], mixes[i] = mix.GetSpec().GetNumber(), c.acceptMix(mix, requestTime)
	}
	if observer, isObserver := c.config.Observer.(MixListObserver); isObserver && err == nil {
		observer.ObserveMixList(afterMix, numbers, requestTime, response.GetReceiptRetentionMs())
	}
	return mixes, err
}

// GetRestoreUnixMs returns when a restore or a recovery that may have lost mixes has created the cluster, according to the last page
// of ListMixes, or 0.
func (c *Client) GetRestoreUnixMs() int64 { return c.restoreUnixMs.Load() }

// GetStyleHolders returns the studios that have received a style of this one, according to the last empty page of ListMixes. Only a
// restored or recovered cluster reports them, because its list may lack their mixes. Each is "STUDIO/STYLE/MIX", or "STUDIO" for a delivery
// below feature level 4.
func (c *Client) GetStyleHolders() []string {
	if holders := c.styleHolders.Load(); holders != nil {
		return slices.Clone(*holders)
	}
	return nil
}

// CancelMix cancels a mix that the studio has requested.
func (c *Client) CancelMix(ctx context.Context, mix uint64) (*apiv1.Mix, error) {
	return callForMix(ctx, c, service.CancelMix, &apiv1.MixReference{Mix: mix})
}

// DeleteMix cancels a mix that the studio has requested, if it is live, and marks it as deleted.
func (c *Client) DeleteMix(ctx context.Context, mix uint64) (*apiv1.Mix, error) {
	return callForMix(ctx, c, service.DeleteMix, &apiv1.MixReference{Mix: mix})
}

// PauseMixes reports why the studio cannot work on mixes at present. An empty reason resumes them.
func (c *Client) PauseMixes(ctx context.Context, mixes []uint64, reason string) error {
	_, err := callUnary(ctx, c, service.PauseMixes, &apiv1.PauseMixesRequest{Mixes: mixes, Reason: reason})
	return err
}

// SetProfile replaces the studio's entry in the catalogue.
func (c *Client) SetProfile(ctx context.Context, profile *apiv1.StudioProfile) error {
	_, err := callUnary(ctx, c, service.SetProfile, &apiv1.SetProfileRequest{Profile: profile})
	return err
}

// DropMembers lets the requester finish without the named members, and lets a member veto a mix by naming itself.
func (c *Client) DropMembers(ctx context.Context, request *apiv1.DropMembersRequest) (*apiv1.Mix, error) {
	return callForMix(ctx, c, service.DropMembers, request)
}

// ApproveMix gives the studio's approval to a mix that needs it.
func (c *Client) ApproveMix(ctx context.Context, mix uint64) (*apiv1.Mix, error) {
	return callForMix(ctx, c, service.ApproveMix, &apiv1.MixReference{Mix: mix})
}

// CompleteMix reports that the requester has durably stored a generator trained against the final version.
func (c *Client) CompleteMix(ctx context.Context, request *apiv1.CompleteMixRequest) (*apiv1.Mix, error) {
	return callForMix(ctx, c, service.CompleteMix, request)
}

// GetSharing returns the studio's consent as the coordinator has it.
func (c *Client) GetSharing(ctx context.Context) (*apiv1.GetSharingResponse, error) {
	return callUnary(ctx, c, service.GetSharing, &apiv1.GetSharingRequest{})
}

// SetSharing replaces the studio's consent. Once it has succeeded, no earlier call can take effect.
func (c *Client) SetSharing(ctx context.Context, sharing *apiv1.Sharing) error {
	for {
		current, err := c.GetSharing(ctx)
		if err == nil {
			err = c.SetSharingAtRevision(ctx, sharing, current.GetRevision(), rand.Uint64()|1)
		}
		if apiv1.FindRefusal(err).GetCode() != apiv1.RefusalCode_REFUSAL_CODE_CONFLICT {
			return err
		}
	}
}

// SetSharingAtRevision replaces the studio's consent if GetSharing still returns baseRevision. Otherwise it is refused as a
// conflict, also if an attempt of this call without a reply has raised the revision. GetSharing then returns changeID.
func (c *Client) SetSharingAtRevision(ctx context.Context, sharing *apiv1.Sharing, baseRevision, changeID uint64) error {
	request := &apiv1.SetSharingRequest{Sharing: sharing, BaseRevision: &baseRevision, ChangeId: changeID}
	_, err := callUnary(ctx, c, service.SetSharing, request)
	return err
}

// ListPartners returns the other studios and the studio's own consent.
func (c *Client) ListPartners(ctx context.Context) (*apiv1.ListPartnersResponse, error) {
	return callUnary(ctx, c, service.ListPartners, &apiv1.ListPartnersRequest{})
}

// ListPartnerPage is ListPartners for the part that request selects. An older node returns all.
func (c *Client) ListPartnerPage(ctx context.Context, request *apiv1.ListPartnersRequest) (*apiv1.ListPartnersResponse, error) {
	return callUnary(ctx, c, service.ListPartners, request)
}

// ListNamedPartners is ListPartners for a caller that needs only its own entry and those of studios. An older node returns all.
func (c *Client) ListNamedPartners(ctx context.Context, studios ...string) (*apiv1.ListPartnersResponse, error) {
	return callUnary(ctx, c, service.ListPartners, &apiv1.ListPartnersRequest{ListsOnlyNamed: true, Studios: studios})
}

// ReportAgent replaces what the administrator sees of the studio's agent.
func (c *Client) ReportAgent(ctx context.Context, report *apiv1.AgentReport) error {
	_, err := callUnary(ctx, c, service.ReportAgent, report)
	return err
}

// Leave removes the studio from the consortium and returns the requesters that hold its style. It can be repeated.
func (c *Client) Leave(ctx context.Context) ([]string, error) {
	response, err := callUnary(ctx, c, service.Leave, &apiv1.LeaveRequest{})
	if removal := rpc.FindDetail[*apiv1.LeaveResponse](err); removal != nil {
		response, err = removal, nil
	}
	return response.GetStyleHolders(), err
}
