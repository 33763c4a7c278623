package localapi

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/web"
)

type (
	accountRequest = connect.Request[apiv1.Account]
	tokenResponse  = connect.Response[apiv1.AddAccountResponse]
)

func (s *agentService) AddAccount(ctx context.Context, request *accountRequest) (_ *tokenResponse, err error) {
	added := proto.CloneOf(request.Msg)
	if added.DefaultStyle, err = s.resolveStyle(ctx, request.Msg.GetDefaultStyle()); err != nil {
		return nil, err
	}
	token, err := s.accounts.AddAccount(added)
	if err == nil {
		err = s.recordGrant(ctx, "added account %s", added.GetName())
	}
	if err != nil {
		return nil, err
	}
	return s.buildTokenResponse(ctx, token)
}

func (s *agentService) ResetToken(ctx context.Context, request *accountRequest) (*tokenResponse, error) {
	token, err := s.accounts.ResetToken(request.Msg.GetName())
	if err != nil {
		return nil, err
	}
	s.calls.endInvalidCalls(ctx, s.accounts)
	if err := s.recordRevocation(ctx, policypb.AccessKind_ACCESS_KIND_TOKENS, "reset the token of %s", request.Msg.GetName()); err != nil {
		return nil, err
	}
	return s.buildTokenResponse(ctx, token)
}

// buildTokenResponse keeps token out of an http link, because a browser cannot authenticate the program at that address.
func (s *Server) buildTokenResponse(ctx context.Context, token string) (_ *tokenResponse, err error) {
	pageURL, linkToken := getEntry(ctx).PageURLs[0], token
	if isEncrypted(getOrigin(ctx)) {
		pageURL = getOrigin(ctx)
	} else if !isEncrypted(pageURL) {
		pageURL = s.gateway.pageURL // The session is one of this process.
		linkToken, err = s.accounts.OpenSession(token, false)
	}
	return buildResponse(&apiv1.AddAccountResponse{Token: token, SignInLink: web.FormatSignInLink(pageURL, linkToken)}, err)
}

func (s *agentService) SetDefaultStyle(ctx context.Context, request *accountRequest) (*connect.Response[apiv1.Account], error) {
	caller := getCaller(ctx)
	name := cmp.Or(request.Msg.GetName(), caller.Name)
	if !caller.IsOwner {
		var isOwnName bool
		if name, isOwnName = apiv1.MatchName([]string{caller.Name}, name); !isOwnName {
			return nil, newOwnerError(caller, "change another account")
		}
	}
	style, err := s.resolveStyle(ctx, request.Msg.GetDefaultStyle())
	if err != nil {
		return nil, err
	}
	changed, err := s.accounts.SetDefaultStyle(name, style)
	return buildResponse(changed.GetMessage(), err)
}

func (s *agentService) ListAccounts(
	context.Context, *connect.Request[apiv1.ListAccountsRequest],
) (*connect.Response[apiv1.ListAccountsResponse], error) {
	response := &apiv1.ListAccountsResponse{}
	for _, stored := range s.accounts.ListAccounts() {
		response.Accounts = append(response.Accounts, stored.GetMessage())
	}
	return connect.NewResponse(response), nil
}

func (s *agentService) RemoveAccount(ctx context.Context, request *accountRequest) (*emptyResponse, error) {
	defer s.calls.endInvalidCalls(ctx, s.accounts)
	id, err := s.accounts.RemoveAccount(request.Msg.GetName())
	if err != nil {
		return nil, err
	}
	err = s.recordRevocation(ctx, policypb.AccessKind_ACCESS_KIND_TOKENS, "removed account %s", request.Msg.GetName())
	return buildResponse(&apiv1.EmptyResponse{}, errors.Join(err, s.workspaces.RemoveWorkspace(id)))
}

func (s *agentService) GetSessionToken(
	ctx context.Context, request *connect.Request[apiv1.GetSessionTokenRequest],
) (*connect.Response[apiv1.GetSessionTokenResponse], error) {
	token, err := s.accounts.OpenSession(getBearerToken(request.Header()), isEncrypted(getOrigin(ctx)))
	return buildResponse(&apiv1.GetSessionTokenResponse{Token: token}, err)
}

func (s *agentService) SignOut(ctx context.Context, request *connect.Request[apiv1.SignOutRequest]) (*emptyResponse, error) {
	token := getBearerToken(request.Header())
	isDurable, err := s.accounts.IsDurableSession(token), s.accounts.CloseSession(token)
	if s.calls.endInvalidCalls(ctx, s.accounts); isDurable && err == nil {
		err = s.recordRevocation(ctx, policypb.AccessKind_ACCESS_KIND_TOKENS, "signed out a session of %s", getCaller(ctx).Name)
		if s.decisions.GetPolicy().IsSynchronized {
			s.decisions.WaitForConfirmation(ctx)
		}
	}
	return buildResponse(&apiv1.EmptyResponse{}, err)
}
