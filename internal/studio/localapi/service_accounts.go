package localapi

import (
	"cmp"
	"context"
	"strings"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
	"github.com/sketchmix/sketchmix/internal/studio/web"
)

type (
	accountRequest = connect.Request[apiv1.Account]
	tokenResponse  = connect.Response[apiv1.AddAccountResponse]
)

func (s *agentService) AddAccount(ctx context.Context, request *accountRequest) (_ *tokenResponse, err error) {
	added := account.Account{Name: request.Msg.GetName(), IsOwner: request.Msg.GetRole() == apiv1.AccountRole_ACCOUNT_ROLE_OWNER}
	if added.DefaultStyle, err = s.resolveStyle(ctx, request.Msg.GetDefaultStyle()); err != nil {
		return nil, err
	}
	added.IsPredecessorListPending = !s.tryCopyMixList(ctx)
	if added.PredecessorMixes, err = s.listRequestedIDs(added.Name); err != nil {
		return nil, err
	}
	token, err := s.accounts.AddAccount(added)
	if err != nil {
		return nil, err
	}
	return s.buildTokenResponse(ctx, token)
}

// tryCopyMixList reports whether the store now holds every mix that the coordinator has of this studio.
func (s *Server) tryCopyMixList(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	return s.mixes.GetSessionStatus().IsConnected && s.mixes.CopyMixList(ctx) == nil
}

// completePredecessorList must precede each request of caller to the coordinator, which drops designer_id below feature level 3. It
// returns the updated account.
func (s *Server) completePredecessorList(ctx context.Context, caller account.Account) (account.Account, error) {
	if !caller.IsPredecessorListPending {
		return caller, nil
	}
	mixIDs, err := callCoordinator(ctx, s.config.CoordinatorTimeout, codeCoordinatorUnavailable, func(ctx context.Context) ([]string, error) {
		if err := s.mixes.CopyMixList(ctx); err != nil {
			return nil, err
		}
		return s.listRequestedIDs(caller.Name)
	})
	if err != nil {
		return caller, err
	}
	return s.accounts.CompletePredecessorList(caller, mixIDs)
}

// listRequestedIDs returns the IDs of the mixes that any account has requested under name, and that may have no designer_id.
func (s *Server) listRequestedIDs(name string) ([]string, error) {
	ids := s.mixes.ListUnansweredIDs(name)
	err := s.store.VisitMixes(func(record *storepb.MixRecord) error {
		if s.hasRequested(account.Account{Name: name}, record) {
			ids = append(ids, record.GetMix().GetSpec().GetRequest().GetId())
		}
		return nil
	})
	return ids, err
}

func (s *agentService) ResetToken(ctx context.Context, request *accountRequest) (*tokenResponse, error) {
	token, err := s.accounts.ResetToken(request.Msg.GetName())
	if err != nil {
		return nil, err
	}
	s.calls.endInvalidCalls(ctx, s.accounts)
	return s.buildTokenResponse(ctx, token)
}

// buildTokenResponse keeps token out of an http link, because a browser cannot authenticate the program at that address.
func (s *Server) buildTokenResponse(ctx context.Context, token string) (_ *tokenResponse, err error) {
	pageURL, linkToken := s.endpoints.listPageURLs()[0], token
	if isEncrypted(getOrigin(ctx)) {
		pageURL = getOrigin(ctx)
	} else if !isEncrypted(pageURL) {
		linkToken, err = s.accounts.OpenSession(token, false)
	}
	return buildResponse(&apiv1.AddAccountResponse{Token: token, SignInLink: web.FormatSignInLink(pageURL, linkToken)}, err)
}

func (s *agentService) SetDefaultStyle(ctx context.Context, request *accountRequest) (*connect.Response[apiv1.Account], error) {
	caller := getCaller(ctx)
	name := cmp.Or(request.Msg.GetName(), caller.Name)
	if !caller.IsOwner && !strings.EqualFold(name, caller.Name) {
		return nil, newOwnerError(caller, "change another account")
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
	name := request.Msg.GetName()
	for _, stored := range s.accounts.ListAccounts() {
		if strings.EqualFold(stored.Name, name) {
			name = stored.Name
		}
	}
	// The store may lack these mixes when the name is added again.
	mixIDs, err := s.listRequestedIDs(name)
	if err != nil {
		return nil, err
	}
	return buildResponse(&apiv1.EmptyResponse{}, s.accounts.RemoveAccount(name, mixIDs, s.workspaces.RemoveWorkspace))
}

func (s *agentService) GetSessionToken(
	ctx context.Context, request *connect.Request[apiv1.GetSessionTokenRequest],
) (*connect.Response[apiv1.GetSessionTokenResponse], error) {
	token, err := s.accounts.OpenSession(getBearerToken(request.Header()), isEncrypted(getOrigin(ctx)))
	return buildResponse(&apiv1.GetSessionTokenResponse{Token: token}, err)
}

func (s *agentService) SignOut(ctx context.Context, request *connect.Request[apiv1.SignOutRequest]) (*emptyResponse, error) {
	defer s.calls.endInvalidCalls(ctx, s.accounts)
	return buildResponse(&apiv1.EmptyResponse{}, s.accounts.CloseSession(getBearerToken(request.Header())))
}
