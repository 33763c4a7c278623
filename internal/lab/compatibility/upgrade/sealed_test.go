//go:build unix

package upgrade

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/model"
)

// A sealed fixture has two mixes, whose third member never delivers. The first has its merged update. The second is in the middle
// of its rounds, and its sparse deltas leave a residual that is stored apart from small ones.
const sparseWeightCount, sparseRoundCount, killedVersion = 20_000, 8, 4

// sealedExpectation is what the fixture's own build answered after it had finished the averaged rounds.
type sealedExpectation struct {
	Hashes, MergedUpdateDigests [][]byte
}

func (c *cluster) startSparseCohort() cohort {
	newTensor := func(name string, size uint32, kind apiv1.TensorKind) *apiv1.Tensor {
		return &apiv1.Tensor{Name: name, Shape: []uint32{size}, Kind: kind, FractionBits: 20, MaxDeltaNorm: 1 << 24, QuantizerStepPermille: 6000}
	}
	definition, err := model.NewModel(&apiv1.Manifest{
		Name: "sparse", RoundTimeoutMs: 600_000,
		Tensors: []*apiv1.Tensor{
			newTensor("trunk", sparseWeightCount, apiv1.TensorKind_TENSOR_KIND_AVERAGED),
			newTensor("head", 8, apiv1.TensorKind_TENSOR_KIND_PER_MEMBER),
		},
		Phases: []*apiv1.Phase{{RoundCount: sparseRoundCount, Tensors: []string{"trunk"}}, {RoundCount: 1, Tensors: []string{"head"}}},
	}, make([]float32, sparseWeightCount), make([]float32, 8))
	require.NoError(c.t, err)
	require.NoError(c.t, c.admin.RegisterModel(coordinatortest.NewContext(c.t), definition))
	started := cohort{}
	started.layout, err = model.NewLayout(definition)
	require.NoError(c.t, err)
	for _, id := range cohortIDs {
		started.clients = append(started.clients, c.startClient(id, nil))
	}
	return started
}

func (c cohort) encodeSparseDelta(t *testing.T, version uint32, memberIndex int) []byte {
	random, change := rand.New(rand.NewPCG(uint64(version), uint64(memberIndex))), make([]float32, sparseWeightCount)
	// The update carries the first member's few large values, and leaves the second member's many small ones.
	count, magnitude := []int{20, sparseWeightCount / 50}[memberIndex], []float32{1.0 / 4, 1.0 / 256}[memberIndex]
	for range count {
		change[random.IntN(sparseWeightCount)] = float32(2*random.IntN(2)-1) * magnitude
	}
	payload, err := c.layout.EncodeDelta(0, make([]float32, sparseWeightCount), change, apiv1.MaxBudgetBytes)
	require.NoError(t, err)
	return payload
}

func (c cohort) advanceSparseMix(t *testing.T, number uint64, firstVersion, lastVersion uint32) {
	ctx := coordinatortest.NewContext(t)
	for version := firstVersion; version < lastVersion; version++ {
		for index, member := range c.clients {
			header := &apiv1.DeltaHeader{Mix: number, Round: version + 1, BaseVersion: version}
			require.NoError(t, member.UploadDelta(ctx, header, c.encodeSparseDelta(t, version, index)))
		}
		coordinatortest.WaitUntil(t, "the round is committed", func() bool {
			mix, _ := c.clients[0].GetMix(ctx, number)
			return mix.GetStatus().GetVersion() > version
		})
	}
}

func (c cohort) finishSparseMixes(t *testing.T) (expectation sealedExpectation) {
	c.advanceSparseMix(t, 2, killedVersion, sparseRoundCount)
	for number := uint64(1); number <= 2; number++ {
		err := c.clients[1].GetVersions(coordinatortest.NewContext(t), client.KnownMix{Mix: number}, func(response *apiv1.GetVersionsResponse) error {
			require.NotEmpty(t, response.GetCheckpoint().GetMergedUpdate())
			expectation.Hashes = append(expectation.Hashes, response.GetCheckpoint().GetReceipt().GetHash())
			expectation.MergedUpdateDigests = append(expectation.MergedUpdateDigests, model.Digest(response.GetCheckpoint().GetMergedUpdate()))
			return nil
		})
		require.NoError(t, err)
	}
	require.Len(t, expectation.Hashes, 2)
	return expectation
}

func TestWriteNewSealedFixture(t *testing.T) {
	if *commitFlag == "" {
		t.Skip("needs -new-fixture")
	}
	binary := buildCommit(t, *commitFlag)
	c, ctx := initCluster(t, binary, 1), coordinatortest.NewContext(t)
	c.restartNodes(binary, c.nodes...)
	studios := c.startSparseCohort()
	c.enrollStudio("absent")
	update, residual, err := studios.layout.ComputeUpdate(model.Round{
		BudgetBytes: apiv1.MaxBudgetBytes, Norms: []uint64{1, 1},
		Payloads: [][]byte{studios.encodeSparseDelta(t, 0, 0), studios.encodeSparseDelta(t, 0, 1)},
	})
	require.NoError(t, err)
	require.Greater(t, len(residual), apiv1.MinCohortSize*len(update))
	for index, version := range []uint32{sparseRoundCount, killedVersion} {
		created, err := studios.clients[0].CreateMix(ctx, &apiv1.MixRequest{
			Id: fmt.Sprint("sealed-", index), Model: "sparse", HeadKey: []byte("key"),
			Cohort: []*apiv1.Share{{Studio: cohortIDs[0], WeightPpm: 1}, {Studio: cohortIDs[1], WeightPpm: 1}, {Studio: "absent", WeightPpm: 1}},
		})
		require.NoError(t, err)
		studios.advanceSparseMix(t, created.GetSpec().GetNumber(), 0, version)
	}
	c.processes["node-1"].Kill()
	path := filepath.Join("testdata", "sealed", *commitFlag)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	c.archiveState(path + ".zip")
	c.restartNodes(binary, c.nodes...)
	encoded, err := json.MarshalIndent(studios.finishSparseMixes(t), "", " ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path+".json", encoded, 0o644))
}

func TestSealedMixesOfAKilledNodeKeepTheirMergedUpdateAndResidual(t *testing.T) {
	present := buildWorkTree(t)
	paths, err := filepath.Glob("testdata/sealed/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			encoded, err := os.ReadFile(strings.TrimSuffix(path, ".zip") + ".json")
			require.NoError(t, err)
			var expected sealedExpectation
			require.NoError(t, json.Unmarshal(encoded, &expected))
			require.Equal(t, expected, startFromArchive(t, present, path).startSparseCohort().finishSparseMixes(t))
		})
	}
}
