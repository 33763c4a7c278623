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

func TestOlderIdentityDirectoryReleasesNoPair(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startWithClient()
		identityDirectory, olderDirectory := pki.GetIdentityDirectory(f.home), t.TempDir()
		f.copyIdentityDirectory(olderDirectory)
		f.writeDirectory(".", "listed", "defined")
		f.writeDirectory("styles/anna", "moved", "held")
		f.writeDefinition("flats.txt", "listed")
		f.restartLibrary()
		f.stopLibrary()
		f.removeFiles("styles/flats.txt")
		for _, side := range []string{"photos", "sketches"} {
			f.renameFile("styles/anna/"+side+"/moved", side+"/moved")
		}
		require.NoError(t, os.RemoveAll(identityDirectory))
		require.NoError(t, os.CopyFS(identityDirectory, os.DirFS(olderDirectory)))
		f.restartLibrary()
		f.requireSeeds("", "public")
		f.requireSeeds("flats", "defined")
	})
}

func TestIdentityDirectoryWithAnotherRecordIDReleasesNoPair(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.removeFiles(".")
		f.startWithClient()
		olderDirectory := t.TempDir()
		f.copyIdentityDirectory(olderDirectory)
		f.stopLibrary()
		f.home = t.TempDir()
		identityDirectory := pki.GetIdentityDirectory(f.home)
		require.NoError(t, os.Mkdir(identityDirectory, 0o700))
		f.writeDirectory(".", "listed", "defined")
		f.writeDirectory("styles/anna", "moved", "held")
		f.writeDefinition("flats.txt", "listed")
		f.restartLibrary()
		f.stopLibrary()
		f.removeFiles("styles/flats.txt")
		for _, side := range []string{"photos", "sketches"} {
			f.renameFile("styles/anna/"+side+"/moved", side+"/moved")
		}
		require.NoError(t, os.RemoveAll(identityDirectory))
		require.NoError(t, os.CopyFS(identityDirectory, os.DirFS(olderDirectory)))
		f.restartLibrary()
		f.requireSeeds("", "public")
		f.requireSeeds("flats", "defined")
		f.requireSeeds("client", "secret")
	})
}
