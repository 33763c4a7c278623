package agentclient

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestEveryProcedureDeclaresItsKind(t *testing.T) {
	expected := []string{ProbePath}
	for _, service := range []protoreflect.ServiceDescriptor{
		apiv1.File_api_v1_agent_proto.Services().ByName("AgentService"), apiv1.File_api_v1_executor_proto.Services().ByName("ExecutorService"),
	} {
		for index := range service.Methods().Len() {
			method := service.Methods().Get(index)
			path := fmt.Sprintf("/%s/%s", service.FullName(), method.Name())
			expected = append(expected, path)
			require.False(t, method.IsStreamingServer() && procedures[path].Kind == KindRestriction, "only a unary call can take that path")
		}
	}
	require.ElementsMatch(t, expected, slices.Collect(maps.Keys(procedures)))
}
