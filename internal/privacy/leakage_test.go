package privacy

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/retired"
)

var (
	pairCountsFlag   = flag.String("pair-counts", "", "comma-separated data set sizes for TestMeasureLeakage, which is skipped without them")
	mixCountFlag     = flag.Int("mixes", 1, "number of the studio's mixes that the attacker observes")
	trunkFlag        = flag.Bool("trunk", false, "observe the trunk deltas instead of the heads")
	studioFlag       = flag.Int("studio", 1, "index of the studio in the synthetic consortium")
	shadowCountFlag  = flag.Int("shadows", 1024, "number of data sets on which the attacker runs the trainer")
	headBatchesFlag  = flag.Int("head-batches", 0, "batches of sketches per head; 0 keeps the model's value")
	headPermilleFlag = flag.Int("head-step-permille", 0, "quantizer step of a head; 0 keeps the model's value")
)

func newObserver(t *testing.T) *observer {
	config, _ := retired.GetConfig(retired.DefaultModelName)
	if *headBatchesFlag > 0 {
		config.HeadBatchCount = *headBatchesFlag
	}
	definition, err := config.CreateModel()
	require.NoError(t, err)
	for _, tensor := range definition.GetManifest().GetTensors() {
		if *headPermilleFlag > 0 && tensor.GetKind() == apiv1.TensorKind_TENSOR_KIND_PER_MEMBER {
			tensor.QuantizerStepPermille = uint32(*headPermilleFlag)
		}
	}
	layout, err := model.NewLayout(definition)
	require.NoError(t, err)
	return &observer{t: t, layout: layout, newTrainer: config.NewTrainer, imageSize: config.ImageSize}
}

func newExperiment(t *testing.T, shadowCount int) *experiment {
	e := &experiment{
		observer: newObserver(t), random: rand.New(rand.NewPCG(1, 1)),
		shadowCount: shadowCount, victimCount: shadowCount / 2, typicalCount: shadowCount / 2, outlierCount: shadowCount / 8,
	}
	studio := synthetic.NewStudio(consortiumSeed, *studioFlag)
	renderPairs := func(style synthetic.Style, count int) *dataset.Pairs {
		studio.Seed++
		return synthetic.Studio{Seed: studio.Seed, Style: style, CategoryWeights: studio.CategoryWeights}.RenderPairs(count, e.imageSize)
	}
	_, e.base = e.pretrainStudio(studio)
	targetCount := e.shadowCount + e.victimCount
	e.population, e.typical, e.outliers = renderPairs(studio.Style, 16*shadowCount), renderPairs(studio.Style, targetCount), dataset.NewPairs(targetCount, e.imageSize)
	for index := range targetCount {
		copyPair(e.outliers, index, renderPairs(synthetic.NewStudio(consortiumSeed, *studioFlag+1+index%44).Style, 1), 0)
	}
	for mix := range *mixCountFlag {
		e.addMix(uint64(mix), synthetic.NewStudio(consortiumSeed, *studioFlag+1+mix), !*trunkFlag)
	}
	if *trunkFlag {
		e.measureInfluences(16) // A trunk delta depends far more on the other sketches and on the seed than a head does.
	} else {
		e.measureInfluences(1)
	}
	return e
}

// TestMeasureLeakage prints the rows of the table in docs/security.md.
func TestMeasureLeakage(t *testing.T) {
	if *pairCountsFlag == "" {
		t.Skip("needs -pair-counts")
	}
	e := newExperiment(t, *shadowCountFlag)
	fmt.Println("| Pairs | Member AUC | TPR | Outlier AUC | TPR | Matching | Inversion | Of an outlier | Informed |")
	for field := range strings.SplitSeq(*pairCountsFlag, ",") {
		pairCount, err := strconv.Atoi(field)
		require.NoError(t, err)
		result := e.runMatching(pairCount)
		fmt.Printf("| %d | %.2f | %.0f%% | %.2f | %.0f%% | %.2f | %.0f%% | %.0f%% | %.0f%% |\n", pairCount,
			result.typical.auc, 100*result.typical.truePositiveRate, result.outlier.auc, 100*result.outlier.truePositiveRate, result.distanceRatio,
			100*e.runInversion(pairCount, e.typical, false), 100*e.runInversion(pairCount, e.outliers, false), 100*e.runInversion(pairCount, e.typical, true))
	}
}

// The attack must work for the measurements to mean anything. This run is too small to give figures.
func TestAttackDetectsAnOutlierInTheSmallestDataSet(t *testing.T) {
	t.Parallel()
	require.Greater(t, newExperiment(t, 64).runMatching(dataset.MinPairCount).outlier.auc, 0.7)
}
