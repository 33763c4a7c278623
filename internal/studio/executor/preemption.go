package executor

import "context"

// Preemption lets a scheduler take the slot of a task that runs in this process, and return it later. A task in another
// process keeps its slot.
type Preemption struct {
	// Release reports whether the scheduler has taken the slot. The task must then call Resume before it continues.
	Release func() bool
	// Resume returns nil once the task has a slot again.
	Resume func() error
}

type preemptionKey struct{}

// WithPreemption returns a context whose task can be preempted.
func WithPreemption(ctx context.Context, preemption Preemption) context.Context {
	return context.WithValue(ctx, preemptionKey{}, preemption)
}

func findPreemption(ctx context.Context) (Preemption, bool) {
	preemption, isFound := ctx.Value(preemptionKey{}).(Preemption)
	return preemption, isFound
}
