package retired

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
)

// BenchmarkStep times one batch of each kind of training step.
func BenchmarkStep(b *testing.B) {
	a := newTestAdversary(16)
	for _, getBatch := range a.corpus.training {
		getBatch()
	}
	fit := &styleFit{styleOptimizer: a.probe, head: a.realHead, isNew: true}
	styles := &styleTrainer{workspace: a.workspace, fits: []*styleFit{fit}}
	for _, kind := range []struct {
		name    string
		runStep func()
	}{
		{"pretrain", func() { a.runOwnStyleStep(a.probe, a.config.PretrainStepCount/2) }},
		{"adversarial", func() { a.runStep(true) }},
		{"head", func() { a.runHeadStep(0) }},
		{"style", func() { styles.runStep(a.config.StyleStepCount / 2) }},
	} {
		b.Run(kind.name, func(b *testing.B) {
			for b.Loop() {
				kind.runStep()
			}
		})
	}
}

// BenchmarkDraw draws 10,000 photos in a blend of 2 styles.
func BenchmarkDraw(b *testing.B) {
	generator, err := LoadGenerator(encodeRandomGenerator(b))
	require.NoError(b, err)
	photos := synthetic.NewStudio(1, 0).RenderPairs(10_000, 16).Photos
	for b.Loop() {
		_, err := generator.Draw(photos, nil, 1)
		require.NoError(b, err)
	}
}
