package localapi

import (
	"cmp"
	"context"
	"net/http"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

type callerKey struct{}

// getCaller returns the account of a request that has passed requireAccount.
func getCaller(ctx context.Context) account.Account {
	caller, _ := ctx.Value(callerKey{}).(account.Account)
	return caller
}

func getBearerToken(header http.Header) string {
	return strings.TrimPrefix(header.Get("Authorization"), "Bearer ")
}

func isEncrypted(url string) bool { return strings.HasPrefix(url, "https:") }

// requireAccount authenticates and authorizes a request before its body is read, and ends the request with its token.
func (s *Server) requireAccount(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		token := getBearerToken(request.Header)
		ctx, unregister := s.calls.registerCall(request.Context(), token)
		defer unregister()
		caller, err := s.accounts.Authenticate(token)
		path := request.URL.Path
		if err == nil && !caller.IsOwner && agentclient.FindProcedure(path).Role == apiv1.AccountRole_ACCOUNT_ROLE_OWNER &&
			!strings.HasPrefix(path, workspaceFilesPath) {
			err = newOwnerError(caller, "do this")
		}
		request = request.WithContext(context.WithValue(ctx, callerKey{}, caller))
		if err == nil {
			err = s.confirmRequest(request)
		} else { // A successor may know the token.
			err = cmp.Or(s.confirmRead(request.Context()), err)
		}
		if err != nil {
			writeError(writer, request, err)
			return
		}
		if agentclient.IsReadProcedure(path) && s.config.Standby.IsCutOff() {
			writer.Header().Set(agentclient.CutOffHeader, "true")
		}
		request.Body = authenticatedBody{request.Body, ctx}
		next.ServeHTTP(writer, request)
	})
}

func newOwnerError(caller account.Account, action string) error {
	return apiv1.NewAgentError(codeOwnerRequired, "account %q is a designer, and only an owner may %s", caller.Name, action)
}
