package gan

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestStoredBaseAndGeneratorWithAnAdaptedFinderAreDetected(t *testing.T) {
	config := getShortConfig("sketch128-v2")
	config.SampleCount, config.TeacherStepCount = minPairCount, 2
	styleTrainer := createTrainer(t, config, renderPairs(config, 0, minPairCount))
	task := &apiv1.GeneratorTask{Model: config.Name, Members: []*apiv1.MemberStyle{{Studio: "a", Weight: 1}}}
	_, result := trainGenerator(t, styleTrainer, task)
	require.Empty(t, DescribeStoredProblem(result.GetGenerator()))

	adapted := styleTrainer.(*trainer).base
	adapted.preparer.ListParameters()[0].Values[0]++
	_, result = trainGenerator(t, styleTrainer, task)
	require.Contains(t, DescribeStoredProblem(result.GetGenerator()), "garment finder")
	encoded, err := adapted.encodeBase()
	require.NoError(t, err)
	_, err = config.NewTrainer(encoded)
	require.ErrorContains(t, err, "garment finder")
}
