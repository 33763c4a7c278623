package styles

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/pki"
)

func TestLossOfEitherDirectoryReleasesNoPair(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeDirectory(".", "main", "public")
		f.writeDirectory(".", "listed", "defined")
		f.writeDirectory("styles/anna", "client", "secret")
		f.writeDefinition("flats.txt", "listed")
		f.restartLibrary()
		f.stopLibrary()
		f.removeFiles("styles/flats.txt")
		for _, side := range []string{"photos", "sketches"} {
			f.renameFile("styles/anna/"+side+"/client", side+"/client")
		}
		for _, directory := range []string{pki.GetIdentityDirectory(f.home), pki.GetStateDirectory(f.home), pki.GetIdentityDirectory(f.home)} {
			require.NoError(t, os.RemoveAll(directory))
			require.NoError(t, os.Mkdir(directory, 0o700))
			f.restartLibrary()
			f.requireSeeds("", "public")
			f.requireSeeds("flats", "defined")
			f.stopLibrary()
		}
	})
}
