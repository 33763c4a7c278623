package training

import "context"

// Stage is a part of a one-time training. It passes its own ctx to Yield.
type Stage func(ctx context.Context) error

type depositStageKey struct{}

// WithDepositStageRunner returns a context in which RunDepositStage calls runStage. A simulation uses it to time that stage.
func WithDepositStageRunner(ctx context.Context, runStage func(context.Context, Stage) error) context.Context {
	return context.WithValue(ctx, depositStageKey{}, runStage)
}

// RunDepositStage runs the last stage of a one-time training, which trains the deposit and computes the style's verdict.
func RunDepositStage(ctx context.Context, stage Stage) error {
	if runStage, isSet := ctx.Value(depositStageKey{}).(func(context.Context, Stage) error); isSet {
		return runStage(ctx, stage)
	}
	return stage(ctx)
}
