package training

import "context"

type yieldKey struct{}

// WithYield returns a context in which Yield calls yield.
func WithYield(ctx context.Context, yield func() error) context.Context {
	return context.WithValue(ctx, yieldKey{}, yield)
}

// Yield blocks while the task's slot is lent to a more urgent task. It returns an error once the task must stop. A
// trainer calls it between steps, on the goroutine of the task.
func Yield(ctx context.Context) error {
	if yield, isSet := ctx.Value(yieldKey{}).(func() error); isSet && ctx.Err() == nil {
		return yield()
	}
	return ctx.Err()
}
