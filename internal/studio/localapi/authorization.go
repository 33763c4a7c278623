package localapi

import (
	"cmp"
	"context"
	"net/http"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

// designerProcedures are the calls that need no owner. Any other call does, including one that is added later.
var designerProcedures = map[string]bool{
	agentclient.ProbePath:                               true,
	apiv1connect.AgentServiceCancelMixProcedure:         true,
	apiv1connect.AgentServiceCreateMixProcedure:         true,
	apiv1connect.AgentServiceDeleteMixProcedure:         true,
	apiv1connect.AgentServiceDownloadGeneratorProcedure: true,
	apiv1connect.AgentServiceDrawProcedure:              true,
	apiv1connect.AgentServiceExportGeneratorProcedure:   true,
	apiv1connect.AgentServiceFinishMixProcedure:         true,
	apiv1connect.AgentServiceGetMixProcedure:            true,
	apiv1connect.AgentServiceGetOutlineProcedure:        true,
	apiv1connect.AgentServiceGetSessionTokenProcedure:   true,
	apiv1connect.AgentServiceGetStatusProcedure:         true,
	apiv1connect.AgentServiceGetWorkspaceProcedure:      true,
	apiv1connect.AgentServiceListEventsProcedure:        true,
	apiv1connect.AgentServiceListMixesProcedure:         true,
	apiv1connect.AgentServiceListModelsProcedure:        true,
	apiv1connect.AgentServiceListPartnersProcedure:      true,
	apiv1connect.AgentServiceListSamplePhotosProcedure:  true,
	apiv1connect.AgentServiceListStylesProcedure:        true,
	apiv1connect.AgentServicePlanMixProcedure:           true,
	apiv1connect.AgentServicePlanRepeatedMixProcedure:   true,
	apiv1connect.AgentServiceRemoveFilesProcedure:       true,
	apiv1connect.AgentServiceRenameMixProcedure:         true,
	apiv1connect.AgentServiceRepeatMixProcedure:         true,
	apiv1connect.AgentServiceSaveBlendProcedure:         true,
	apiv1connect.AgentServiceSetCorrectionProcedure:     true,
	apiv1connect.AgentServiceSetDefaultStyleProcedure:   true,
	apiv1connect.AgentServiceSignOutProcedure:           true,
	apiv1connect.AgentServiceWatchMixesProcedure:        true,
}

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
		if err == nil && !caller.IsOwner && !designerProcedures[path] && !strings.HasPrefix(path, workspaceFilesPath) {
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
		request.Body = authenticatedBody{request.Body, ctx}
		next.ServeHTTP(writer, request)
	})
}

func newOwnerError(caller account.Account, action string) error {
	return apiv1.NewAgentError(codeOwnerRequired, "account %q is a designer, and only an owner may %s", caller.Name, action)
}
