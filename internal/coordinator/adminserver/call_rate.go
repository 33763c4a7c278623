package adminserver

import (
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
)

// maxCallsPerSecond is far above the calls of a home, which presents its pin a few times per second while a node waits.
const maxCallsPerSecond = 100

// limitCallRate refuses a key's calls above maxCallsPerSecond before their bodies are read. It must follow requireRole. It counts by
// key, because a revoked key has the name of its successor.
func limitCallRate(next http.Handler) http.Handler {
	var mutex sync.Mutex
	var windowStartTime time.Time
	var callCounts map[string]int
	countCall := func(key string) int {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(windowStartTime) >= time.Second {
			windowStartTime, callCounts = time.Now(), map[string]int{}
		}
		callCounts[key]++
		return callCounts[key]
	}
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if countCall(string(getCaller(request.Context()).KeyFingerprint)) <= maxCallsPerSecond {
			next.ServeHTTP(writer, request)
			return
		}
		_ = errorWriter.Write(writer, request, rpc.EncodeRefusal(apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED,
			"this key has called %s more than %d times in a second", request.URL.Path, maxCallsPerSecond)))
	})
}
