package workerport

import "context"

// GetKeyFingerprint returns the key of the worker that made a request, or nil for a request that came through another listener.
func GetKeyFingerprint(ctx context.Context) []byte {
	if connection, isWorker := ctx.Value(connectionKey{}).(*connectionState); isWorker {
		return connection.keyFingerprint
	}
	return nil
}

// TrainerHeader marks a request that a worker relays for an external trainer.
const TrainerHeader = "Sketchmix-Trainer"

// StandbyHeader has the addresses of the studio's other home, separated by spaces, in the response to a request with TrainerHeader.
const StandbyHeader = "Sketchmix-Standby"

// RotatedKeyHeader is in each response to a worker once the studio has removed a home. It has the number of removals, a space, and the
// pki.LANIdentity.FormatPin of the key that the worker must require from then on.
const RotatedKeyHeader = "Sketchmix-Rotated-Key"

// WithoutWorker returns a context like that of a request through another listener.
func WithoutWorker(ctx context.Context) context.Context {
	return context.WithValue(ctx, connectionKey{}, nil)
}
