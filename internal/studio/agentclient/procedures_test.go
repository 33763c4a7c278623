package agentclient

import (
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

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

// canAnyRequestWiden tries the empty request, and each value of each boolean field.
func canAnyRequestWiden(t *testing.T, path string, method protoreflect.MethodDescriptor) bool {
	requestType, err := protoregistry.GlobalTypes.FindMessageByName(method.Input().FullName())
	require.NoError(t, err)
	canWiden := CanWiden(path, requestType.New().Interface())
	for index := range method.Input().Fields().Len() {
		for _, value := range []bool{false, true} {
			if field, request := method.Input().Fields().Get(index), requestType.New(); field.Kind() == protoreflect.BoolKind {
				request.Set(field, protoreflect.ValueOfBool(value))
				canWiden = canWiden || CanWiden(path, request.Interface())
			}
		}
	}
	return canWiden
}

func TestEveryWideningIsGuardedAlsoInThePage(t *testing.T) {
	unguarded := []string{
		// These only restrict.
		"DefineStyle", "SplitStyle", "VetoMix", "Leave", "RemoveAccount", "DisableModel", "RevokeWorker", "RemoveStandby",
		// These grant only a token in their response, which nobody receives after a timeout.
		"AddAccount", "ResetToken", "AddWorker", "AddStandby",
		// These concern neither sharing nor access.
		"ForgetCorrections", "SetBackupSchedule",
	}
	script, err := os.ReadFile("../web/static/js/api.js")
	require.NoError(t, err)
	pageMethods := regexp.MustCompile(`WIDENING_METHODS = \[[^\]]*`).FindString(string(script))
	service := apiv1.File_api_v1_agent_proto.Services().ByName("AgentService")
	for index := range service.Methods().Len() {
		method := service.Methods().Get(index)
		name, path := string(method.Name()), fmt.Sprintf("/%s/%s", service.FullName(), method.Name())
		isWidening := procedures[path].Role == owner && !IsReadProcedure(path) && !slices.Contains(unguarded, name)
		require.Equal(t, isWidening, canAnyRequestWiden(t, path, method) && !method.IsStreamingServer(), name)
		require.Equal(t, isWidening, strings.Contains(pageMethods, strconv.Quote(name)), name)
	}
}
