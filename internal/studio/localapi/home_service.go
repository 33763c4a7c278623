package localapi

// This file serves the restrictions of an owner whose home reaches no agent, because it is stopped or waits as a standby.

import (
	"cmp"
	"context"
	"crypto/subtle"
	"errors"
	"net/http"
	"net/http/httptest"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// ErrAgentPresent means that the home is the agent or is connected to it, so that the agent must store the restriction.
var ErrAgentPresent = connect.NewError(connect.CodeUnimplemented, errors.New("this home has an agent"))

// Home is an open home without an agent.
type Home struct {
	*decisions.Log

	Path    string
	Records *records.Store
	Client  *client.Client
	// EnrollmentFingerprint and DataDirectory are those of the home's credentials.
	EnrollmentFingerprint []byte
	DataDirectory         string
	HasStandby            bool
}

func (h Home) restrictAsOwner(record *policypb.Record) error {
	record.Author = account.OwnerName
	return h.Restrict(record)
}

// HomeOpener calls use with the open home.
type HomeOpener func(ctx context.Context, use func(Home) error) error

// homeService stores only the restricting part of a request.
type homeService struct {
	apiv1connect.UnimplementedAgentServiceHandler

	openHome HomeOpener
}

func newHomeHandler(openHome HomeOpener) http.Handler {
	_, handler := apiv1connect.NewAgentServiceHandler(homeService{openHome: openHome}, connect.WithReadMaxBytes(maxSmallRequestBytes))
	return handler
}

// handlerTransport passes each request to a handler in this process.
type handlerTransport struct{ handler http.Handler }

func (t handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	t.handler.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

// NewHomeClient returns a client that stores restrictions with openHome, in this process.
func NewHomeClient(openHome HomeOpener) apiv1connect.AgentServiceClient {
	return apiv1connect.NewAgentServiceClient(&http.Client{Transport: handlerTransport{newHomeHandler(openHome)}}, "http://localhost")
}

// SetHomeOpener makes g store restrictions with openHome, at agentclient.HomeServicePrefix. nil ends that.
func (g *Gateway) SetHomeOpener(openHome HomeOpener) {
	if openHome == nil {
		g.homeHandler.Store(nil)
	} else {
		g.homeHandler.Store(new(newHomeHandler(openHome)))
	}
}

// serveHome accepts only the token that the process has published in its home, because a standby's accounts may be outdated.
func (g *Gateway) serveHome(writer http.ResponseWriter, request *http.Request) {
	switch handler := g.homeHandler.Load(); {
	case subtle.ConstantTimeCompare([]byte(getBearerToken(request.Header)), []byte(g.tokens.GetPublishedToken())) != 1:
		writeError(writer, request, apiv1.NewAgentError(codeTokenInvalid, "only a command in this home can restrict without the agent"))
	case handler == nil:
		writeError(writer, request, ErrAgentPresent)
	default:
		(*handler).ServeHTTP(writer, request)
	}
}

// synchronizeHome makes one attempt to commit the restrictions of home. It fails only if the coordinator refuses the home's key.
func synchronizeHome(ctx context.Context, home Home) (result outcome, _ error) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	home.BeginSession()
	err := home.Synchronize(ctx)
	result = outcome{isConfirmed: err == nil && home.GetPolicy().IsConfirmed(), isStudioRemoved: rpc.FindDetail[*apiv1.LeaveResponse](err) != nil}
	if !result.isStudioRemoved && (errors.Is(err, client.ErrNotAuthorized) || errors.Is(err, client.ErrWrongAuthority)) {
		return result, apiv1.NewInvalidRequest("any restriction is saved in this home, but is not in force for the studio if another home "+
			"acts for it: %v", err)
	}
	return result, nil
}

// serveInHome calls restrict, commits what that has stored, and answers with the result of describe.
func serveInHome[T any](
	ctx context.Context, openHome HomeOpener, restrict func(Home) error, describe func(*policy.Policy, outcome) *T,
) (response *connect.Response[T], _ error) {
	err := openHome(ctx, func(home Home) error {
		restrictErr := restrict(home) // It may have stored a part.
		result, err := synchronizeHome(ctx, home)
		response = connect.NewResponse(describe(home.GetPolicy(), result))
		response.Header().Set(agentclient.ConfirmedHeader, result.formatHeader())
		return cmp.Or(restrictErr, err)
	})
	if err != nil {
		return nil, encodeError(err)
	}
	return response, nil
}

// resolveHomeStyle asks the coordinator for a name that the home lacks, because another home may have shared that style.
func resolveHomeStyle(ctx context.Context, home Home, typed string) (string, error) {
	if _, isKnown := home.GetPolicy().MatchStyleName(typed); !isKnown {
		_, _ = synchronizeHome(ctx, home)
	}
	if name, isKnown := home.GetPolicy().MatchStyleName(typed); isKnown {
		return name, nil
	}
	return "", apiv1.NewInvalidRequest("this home shares no style named %.80q; check its spelling", typed)
}

func (h homeService) SetSharing(
	ctx context.Context, request *connect.Request[apiv1.SetLocalSharingRequest],
) (*connect.Response[apiv1.SetLocalSharingResponse], error) {
	if err := validateSharing(request.Msg.GetSharing()); err != nil || request.Msg.GetIsDryRun() {
		return nil, encodeError(cmp.Or(err, apiv1.NewInvalidRequest("a dry run needs the agent")))
	}
	var style string
	return serveInHome(ctx, h.openHome, func(home Home) (err error) {
		if style, err = resolveHomeStyle(ctx, home, request.Msg.GetStyle()); err != nil {
			return err
		}
		return home.SetSharing(ctx, decisions.SharingCommand{Author: account.OwnerName, Style: style, Sharing: request.Msg.GetSharing(), OnlyRestricts: true})
	}, func(current *policy.Policy, result outcome) *apiv1.SetLocalSharingResponse {
		return &apiv1.SetLocalSharingResponse{
			IsConfirmed: result.isConfirmed, IsStudioRemoved: result.isStudioRemoved, Style: style, Sharing: current.GetStudioSharing(),
		}
	})
}

func (h homeService) UpdatePolicy(ctx context.Context, request *connect.Request[apiv1.StudioPolicy]) (*connect.Response[apiv1.StudioPolicy], error) {
	change := request.Msg
	return serveInHome(ctx, h.openHome, func(home Home) (err error) {
		if change.GetForbidsUnsharedRequests() {
			err = home.SetForbidsPrivateRequests(ctx, account.OwnerName, true)
		}
		if change.GetHoldsAdditions() {
			err = cmp.Or(err, home.restrictAsOwner(policy.BuildHold(true)))
		}
		if change.AllowsOfflineUse != nil && !change.GetAllowsOfflineUse() {
			err = cmp.Or(err, home.SetOfflineUse(ctx, account.OwnerName, nil, false))
		}
		for name, isAllowed := range change.GetStyleOfflineUse() {
			style, styleErr := resolveHomeStyle(ctx, home, name)
			if styleErr == nil && !isAllowed {
				styleErr = home.SetOfflineUse(ctx, account.OwnerName, &style, false)
			}
			err = cmp.Or(err, styleErr)
		}
		return err
	}, func(current *policy.Policy, _ outcome) *apiv1.StudioPolicy { return describeSettings(current) })
}

func (h homeService) UpdateLimits(ctx context.Context, request *connect.Request[apiv1.ComputeLimits]) (*connect.Response[apiv1.ComputeLimits], error) {
	if !request.Msg.GetIsPaused() {
		return nil, encodeError(apiv1.NewInvalidRequest("only a pause needs no agent"))
	}
	return serveInHome(ctx, h.openHome, func(home Home) error {
		return home.restrictAsOwner(home.GetPolicy().BuildPause())
	}, func(current *policy.Policy, _ outcome) *apiv1.ComputeLimits {
		return &apiv1.ComputeLimits{IsPaused: new(current.IsPaused())}
	})
}
