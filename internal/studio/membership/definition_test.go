package membership

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDefinitionWithoutAScanEqualsOneWithAScan(t *testing.T) {
	const movedPath = "photos/main/other.png"
	build := func() *studio {
		s := startStudio()
		s.movePairs(secretPath, "photos/main/held.png")
		s.addPairs("photos/kept/1.png")
		s.runScan()
		s.definitions["new"] = []string{"photos/main"}
		return s
	}
	expected, s, command := build(), build(), Command{AddedStyle: "new"}
	expected.runCommand(command)
	scan := Scan{Sharing: s.buildScan().Sharing, Time: expected.now, Command: command}
	decision := DecideDefinition(s.state, scan, s.definitions, []string{publicPath, movedPath, "photos/main/held.png", "photos/main/unknown.png"})
	require.Len(t, decision.LostContentIDs[""], 2)
	builder := NewBuilder(s.state)
	builder.Apply(decision.Restriction, false, s.isShared)
	s.state = builder.Build()
	require.Equal(t, expected.state.ListLocations(), s.state.ListLocations())
	require.Equal(t, expected.state.ListDefinitions(), s.state.ListDefinitions())
	s.sharing["new"] = sharedWithAll
	s.requireVerdict(t, movedPath, "used")
	s.requireVerdict(t, "photos/main/held.png", "held OTHER_STYLE")
}
