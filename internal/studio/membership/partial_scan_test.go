package membership

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartialScanRecordsNoRenameAsADeletion(t *testing.T) {
	for name, addedLine := range map[string]string{"hashed pair": "photos/client", "unhashed pair": "photos/spring"} {
		t.Run(name, func(t *testing.T) {
			s := newStudio("photos/client/1.png", "photos/current/2.png", "photos/3.png",
				"styles/flats/photos/current/4.png", "styles/flats/photos/5.png")
			s.sharing["flats"] = sharedWithAll
			s.runScan()
			s.movePairs("photos/current", "photos/spring")
			s.movePairs("styles/flats/photos/current", "styles/flats/photos/spring")
			runPartialScan := func(command Command) {
				s.runScan(func(scan *Scan) {
					scan.IsPartial, scan.Command = true, command
					for _, style := range scan.Styles {
						for index, pair := range style.Pairs {
							if strings.Contains(pair.Path, "/spring/") {
								style.Pairs[index] = Pair{Path: pair.Path, IsUnreadable: true}
							}
						}
					}
				})
			}
			runPartialScan(Command{})
			require.Empty(t, s.decision.LostContentIDs)

			s.definitions["client"] = []string{addedLine}
			runPartialScan(Command{AddedStyle: "client"})
			require.Len(t, s.decision.LostContentIDs[""], 1)
			require.Empty(t, s.decision.LostContentIDs["flats"])

			s.deletePairs("styles/flats/photos/spring")
			runPartialScan(Command{})
			require.Len(t, s.decision.LostContentIDs["flats"], 1, "no unhashed file of the style explains this deletion")
		})
	}
}
