// Package admin implements the operations of the consortium's administrator. The commands and the simulator call it.
package admin

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/nodepool"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// maxModelBytes leaves room for the command that holds the model.
const maxModelBytes = replica.MaxCommandBytes - 1024

// Client calls the cluster as its administrator. It is safe for concurrent use. A call retries across failovers
// until it has an answer or ctx ends, and returns a refusal as an error: see apiv1.FindRefusal.
type Client struct {
	// OnProgress, if set before the first call, receives a sentence about each step of a recovery, repeatedly while that lasts.
	OnProgress func(string)

	home        string
	credentials *pki.Credentials
	dial        client.DialFunc
	pool        *nodepool.Pool
	refreshes   refreshGroup
}

// NewClient returns a client with the identity in the administrator's home. A nil dial connects directly.
func NewClient(home string, dial client.DialFunc) (*Client, error) {
	credentials, err := pki.OpenRoleCredentials(home, pki.RoleAdmin)
	if err != nil {
		return nil, err
	}
	restoreRevocationList(home, credentials)
	pool := nodepool.New(credentials.GetClientTLS(), dial, credentials.GetAddresses)
	pool.CheckCaller = credentials.CheckOwnRevocation
	return &Client{home: home, credentials: credentials, dial: dial, pool: pool}, nil
}

// Close closes the client's idle connections.
func (c *Client) Close() { c.pool.Close() }

func (c *Client) reportProgress(format string, arguments ...any) {
	if c.OnProgress != nil {
		c.OnProgress(fmt.Sprintf(format, arguments...))
	}
}

// ValidateStudioID checks the ID of a new studio.
func ValidateStudioID(studio string) error {
	if studio == "all" || studio == "none" {
		return fmt.Errorf("studio ID %q is a keyword of --share-with: choose another ID", studio)
	}
	return pki.ValidateName("studio ID", studio)
}

// Invitation is the result of Invite.
type Invitation struct {
	Studio string `json:"studio"`
	// Token is a secret: its holder can enroll as the studio.
	Token     string    `json:"token"`
	ExpiresAt time.Time `json:"expires_at"`
}

// Invite returns a single-use token that enrolls a new studio. It refuses an ID under which a studio has ever joined.
func (c *Client) Invite(ctx context.Context, studio string, lifetime time.Duration) (*Invitation, error) {
	return c.inviteStudio(ctx, studio, lifetime, true)
}

// InviteAgain is Invite for any ID. Using the token replaces the key of a studio that has joined before.
func (c *Client) InviteAgain(ctx context.Context, studio string, lifetime time.Duration) (*Invitation, error) {
	return c.inviteStudio(ctx, studio, lifetime, false)
}

func (c *Client) inviteStudio(ctx context.Context, studio string, lifetime time.Duration, isNew bool) (*Invitation, error) {
	if err := ValidateStudioID(studio); err != nil {
		return nil, err
	}
	if lifetime < time.Millisecond {
		return nil, fmt.Errorf("the invitation's lifetime is %s, expected a positive duration", lifetime)
	}
	if !c.hasRecentRoster() {
		if _, err := c.refreshRoster(ctx); err != nil {
			return nil, err
		}
	}
	token := c.credentials.NewToken(studio, nil)
	request := &apiv1.InviteRequest{
		Studio: studio, InvitationFingerprint: token.GetFingerprint(), LifetimeMs: uint64(lifetime.Milliseconds()),
		RequiresUnusedId: isNew,
	}
	response, err := changeAtRevision(ctx, c, apiv1connect.AdminServiceClient.Invite, request, studio, &request.BaseRevision)
	if err != nil {
		return nil, err
	}
	token.Addresses = response.GetNodeAddresses()
	return &Invitation{Studio: studio, Token: token.Encode(), ExpiresAt: time.UnixMilli(response.GetExpiresUnixMs()).UTC()}, nil
}

// RevokeStudio invalidates the studio's key and closes its connections. Its mixes wait until it enrolls again.
func (c *Client) RevokeStudio(ctx context.Context, studio string) error {
	request := &apiv1.StudioReference{Studio: studio}
	_, err := changeAtRevision(ctx, c, apiv1connect.AdminServiceClient.RevokeStudio, request, studio, &request.BaseRevision)
	_, _ = c.refreshRoster(ctx) // A failure does not affect the revocation.
	return err
}

// RemoveStudio revokes the studio, drops it from its mixes and deletes its style heads. It returns the requesters
// that have already received one.
func (c *Client) RemoveStudio(ctx context.Context, studio string) (*apiv1.LeaveResponse, error) {
	request := &apiv1.StudioReference{Studio: studio}
	response, err := changeAtRevision(ctx, c, apiv1connect.AdminServiceClient.RemoveStudio, request,
		studio, &request.BaseRevision)
	_, _ = c.refreshRoster(ctx) // A failure does not affect the removal.
	return response, err
}

// UpdateSettings changes the nonzero fields of update and returns all settings.
func (c *Client) UpdateSettings(ctx context.Context, update *apiv1.Settings) (*apiv1.Settings, error) {
	request := &apiv1.UpdateSettingsRequest{Settings: update}
	if proto.Size(update) == 0 {
		return callAdmin(ctx, c, apiv1connect.AdminServiceClient.UpdateSettings, request)
	}
	return changeAtRevision(ctx, c, apiv1connect.AdminServiceClient.UpdateSettings, request, "", &request.BaseRevision)
}

// RegisterModel makes a model available to new mixes.
func (c *Client) RegisterModel(ctx context.Context, model *apiv1.Model) error {
	if sizeBytes := proto.Size(model); sizeBytes > maxModelBytes {
		return fmt.Errorf("model %q has %d bytes when encoded, and the limit is %d", model.GetManifest().GetName(),
			sizeBytes, maxModelBytes)
	}
	_, err := callAdmin(ctx, c, apiv1connect.AdminServiceClient.RegisterModel, model)
	return err
}

// GetOverview returns the studios, the live mixes, the settings and the models.
func (c *Client) GetOverview(ctx context.Context) (*apiv1.Overview, error) {
	return c.GetOverviewPage(ctx, nil)
}

// GetOverviewPage is GetOverview for the studios that page selects. An older node returns all.
func (c *Client) GetOverviewPage(ctx context.Context, page *apiv1.StudioPage) (*apiv1.Overview, error) {
	return callAdmin(ctx, c, apiv1connect.AdminServiceClient.GetOverview, &apiv1.GetOverviewRequest{Page: page})
}

// GetShortOverview is GetOverview for a caller that needs no studio.
func (c *Client) GetShortOverview(ctx context.Context) (*apiv1.Overview, error) {
	return c.GetOverviewPage(ctx, &apiv1.StudioPage{Size: 1})
}

// ListMixes returns one page of mixes with numbers above afterMix, and none after the last page.
func (c *Client) ListMixes(ctx context.Context, afterMix uint64) ([]*apiv1.Mix, error) {
	response, err := callAdmin(ctx, c, apiv1connect.AdminServiceClient.ListMixes, &apiv1.ListMixesRequest{AfterMix: afterMix})
	return response.GetMixes(), err
}

// ListReceipts returns the receipts of a mix's committed and refused rounds.
func (c *Client) ListReceipts(ctx context.Context, mix uint64) ([]*apiv1.Receipt, error) {
	response, err := callAdmin(ctx, c, apiv1connect.AdminServiceClient.ListReceipts, &apiv1.MixReference{Mix: mix})
	return response.GetReceipts(), err
}

// changeAtRevision sends request with the current revision of studio in its field baseRevision. It repeats both steps
// after a conflict, which an earlier attempt of the same call can cause. Once it has succeeded, no earlier request can apply.
func changeAtRevision[Request, Response any](
	ctx context.Context, c *Client, method adminMethod[Request, Response], request *Request, studio string, baseRevision *uint64,
) (*Response, error) {
	for {
		current, err := callAdmin(ctx, c, apiv1connect.AdminServiceClient.GetRevision, &apiv1.GetRevisionRequest{Studio: studio})
		if err != nil {
			return nil, err
		}
		*baseRevision = current.GetRevision()
		response, err := callAdmin(ctx, c, method, request)
		if refusal := apiv1.FindRefusal(err); err != nil && refusal == nil {
			return nil, fmt.Errorf("the change may or may not have taken effect, so repeat it: %w", err)
		} else if refusal.GetCode() != apiv1.RefusalCode_REFUSAL_CODE_CONFLICT {
			return response, err
		}
	}
}

type adminMethod[Request, Response any] = nodepool.UnaryMethod[apiv1connect.AdminServiceClient, Request, Response]

func callAdmin[Request, Response any](
	ctx context.Context, c *Client, method adminMethod[Request, Response], request *Request,
) (*Response, error) {
	if err := c.checkOwnExpiry(); err != nil {
		return nil, err
	}
	return nodepool.CallUnary(ctx, c.pool, apiv1connect.NewAdminServiceClient, method, request)
}
