package membership

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
)

// assignPair gives the style the pair with contentID.
func assignPair(builder *Builder, styleName string, contentID uint64) {
	style := &pb.Style{Name: styleName}
	builder.Apply(&pb.Change{Styles: []*pb.Style{style}, Assignments: []*pb.Assignment{{
		Sketch: EncodeContentID(contentID), StyleId: FormatStyleID(style), Status: statusAssigned, Locations: []*pb.Location{{ContentId: contentID}},
	}}}, true, nil)
}

// A pass over all sketches for each style would exceed the timeout of `go test`.
func TestPairsOfAllStylesAreListedInLinearTime(t *testing.T) {
	const styleCount = 100_000
	builder := NewBuilder(nil)
	for index := range styleCount {
		assignPair(builder, strconv.Itoa(index), uint64(index))
	}
	state := builder.Build()
	for index := range styleCount {
		name := strconv.Itoa(index)
		require.Equal(t, map[uint64]bool{uint64(index): true}, state.ListContentIDsInUse(name))
		require.Len(t, state.ListItemsInUse(name), 1)
		require.False(t, state.IsEmptied(name))
	}
}

// Decide reads the state of its builder between two changes.
func TestBuilderListsPairsThatWereAssignedAfterAnEarlierListing(t *testing.T) {
	builder := NewBuilder(nil)
	assignPair(builder, "flats", 1)
	require.Equal(t, map[uint64]bool{1: true}, builder.state.ListContentIDsInUse("flats"))
	assignPair(builder, "flats", 2)
	require.Equal(t, map[uint64]bool{1: true, 2: true}, builder.state.ListContentIDsInUse("flats"))
}
