package localapi

import (
	"math"
	"net/http"

	"connectrpc.com/connect"

	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

func (s *Server) newServiceHandler(maxRequestBytes int) (path string, handler http.Handler) {
	// Compression costs more than it saves inside a studio, and would hold a second copy of a large response.
	return apiv1connect.NewAgentServiceHandler(&agentService{s}, rpc.WithBoundedDecoding(),
		connect.WithReadMaxBytes(maxRequestBytes), connect.WithCompressMinBytes(math.MaxInt), connect.WithInterceptors(interceptor{s}))
}

func (s *Server) newRouter() http.Handler {
	mux := http.NewServeMux()
	addRoute := func(pattern string, handler http.Handler) { mux.Handle(pattern, s.requireAccount(handler)) }
	addRoute(s.newServiceHandler(maxSmallRequestBytes))
	_, drawHandler := s.newServiceHandler(maxDrawRequestBytes)
	addRoute(apiv1connect.AgentServiceDrawProcedure, s.queueLargeRequests(drawHandler))
	addRoute(s.compute.NewExecutorHandler())
	addRoute("POST "+workspaceFilesPath, http.HandlerFunc(s.uploadFile))
	addRoute("GET "+workspaceFilesPath+"/{id}", http.HandlerFunc(s.downloadFile))
	addRoute("POST "+agentclient.ProbePath, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})) // It is confirmed like a write.
	return mux
}

// Serve returns once the agent has stopped and every request has ended.
func (s *Server) Serve() {
	group := s.config.Group
	// A command without an agent may have paused the studio, and a home of an earlier release may have resumed it.
	if _, err := s.compute.FollowPause(s.decisions.GetPolicy().HasResumed()); err != nil {
		s.config.Logger.Error("cannot pause the training", "error", err)
	}
	group.StartLoop(s.hook.Run)
	group.StartLoop(s.runEventLoop)
	group.StartLoop(s.backups.Run)
	group.StartLoop(s.watchHeldStyles)
	group.StartLoop(s.withdrawals.Run)
	group.StartLoop(s.credits.RunSaveLoop)
	group.StartLoop(s.reportCredits)
	group.StartLoop(s.reportMixCredits)
	group.StartLoop(s.watchHolders)
	group.StartLoop(s.runAgentReportLoop)
	s.gateway.serveBackend(group.GetContext(), s.newRouter())
}
