package gan

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/record"
)

func TestHeaderWithoutWeightsAllocatesLittleMemory(t *testing.T) {
	members := slices.Repeat([]member{{Label: "a", Weight: 1, IsTeacher: true}}, maxMemberCount)
	encoded, err := record.Encode(generatorHeader{Model: "sketch256-v2", Members: members}, nil)
	require.NoError(t, err)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err = LoadGenerator(encoded)
	runtime.ReadMemStats(&after)
	require.Error(t, err)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(16<<20))
}

func TestGeneratorWithManyMembersLoads(t *testing.T) {
	members := slices.Repeat([]member{{Label: "a", Weight: 1}}, 17)
	generator, err := allocateGenerator(generatorHeader{Model: DefaultModelName, Members: members})
	require.NoError(t, err)
	encoded, err := generator.encodeGenerator()
	require.NoError(t, err)
	loaded, err := LoadGenerator(encoded)
	require.NoError(t, err)
	require.Len(t, loaded.GetMembers(), len(members))
}
