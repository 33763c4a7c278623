package compute

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/studio/lease"
	"github.com/sketchmix/sketchmix/internal/studio/workerport"
)

// admitTrainers serves a relayed request as that of an external trainer on the agent's machine. A trainer reads the real pairs, so its
// worker needs that permission. A denial also closes the worker's connections.
func (e *Engine) admitTrainers(next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get(workerport.TrainerHeader) == "" {
			next.ServeHTTP(writer, request)
			return
		}
		writer.Header().Set(workerport.StandbyHeader, e.waitForStandbyAddresses(request))
		switch ctx := request.Context(); {
		case e.config.IsCutOff != nil && e.config.IsCutOff():
			_ = errorWriter.Write(writer, request, newCutOffError())
		case !e.config.Decisions.GetPolicy().AllowsSketches(workerport.GetKeyFingerprint(ctx)):
			_ = errorWriter.Write(writer, request, connect.NewError(connect.CodePermissionDenied, errors.New("a trainer reads the studio's pairs; "+
				"its owner allows that with `sketchmix studio worker allow-sketches "+workerport.GetWorkerName(ctx)+"`")))
		case !e.config.Decisions.GetPolicy().MaySendSketches(workerport.GetKeyFingerprint(ctx)):
			_ = errorWriter.Write(writer, request, connect.NewError(connect.CodeUnavailable,
				errors.New("the agent has not confirmed this worker's permission with the coordinator yet")))
		default:
			if request.Method == http.MethodPost { // Every worker polls with HEAD.
				e.trainerCallTimes.Store(string(workerport.GetKeyFingerprint(ctx)), time.Now())
			}
			next.ServeHTTP(writer, request.WithContext(workerport.WithoutWorker(ctx)))
		}
	})
}

// waitForStandbyAddresses returns the value of workerport.StandbyHeader, after the wait that workerport.KnownStandbyHeader asks for.
func (e *Engine) waitForStandbyAddresses(request *http.Request) string {
	const checkInterval = 50 * time.Millisecond
	ctx, cancel := context.WithTimeout(request.Context(), workerport.AddressPollTimeout)
	defer cancel()
	for known := request.Header.Values(workerport.KnownStandbyHeader); ; {
		addresses := strings.Join(e.listStandbyAddresses(), " ")
		if len(known) == 0 || known[0] != addresses || e.config.IsCutOff != nil && e.config.IsCutOff() || clock.Sleep(ctx, checkInterval) != nil {
			return addresses
		}
	}
}

// relaysTrainer reports whether a trainer has called through the worker recently. An idle trainer calls once per lease.PollTimeout.
func (e *Engine) relaysTrainer(keyFingerprint []byte) bool {
	callTime, hasCalled := e.trainerCallTimes.Load(string(keyFingerprint))
	return hasCalled && time.Since(callTime.(time.Time)) < 2*lease.PollTimeout
}

func newCutOffError() error {
	return connect.NewError(connect.CodeUnavailable, errors.New("the agent is cut off, and its standby may have taken over"))
}
