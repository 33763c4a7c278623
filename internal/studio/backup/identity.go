package backup

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

// moveIdentity also works if a failed join has created destination. The key is moved last, so that an interrupted call leaves a
// home without credentials, and can be repeated.
func moveIdentity(source, destination string) error {
	const keyFile = "credentials.pem"
	entries, err := os.ReadDir(source)
	err = errors.Join(err, atomicfile.CreateDirectory(destination, 0o700))
	for _, entry := range entries {
		if err == nil && entry.Name() != keyFile {
			err = atomicfile.MoveFile(filepath.Join(source, entry.Name()), filepath.Join(destination, entry.Name()))
		}
	}
	if err != nil {
		return err
	}
	return atomicfile.MoveFile(filepath.Join(source, keyFile), filepath.Join(destination, keyFile))
}

func adoptConsortiumID(credentials *pki.Credentials, id string) error {
	if id == "" || id == credentials.GetConsortiumID() {
		return nil
	}
	return credentials.UpdateProfile(func(profile *pki.Profile) { profile.ConsortiumID = id })
}

// AdoptStoredConsortiumID lets credentials of a new authority open the store in home, if that is the same studio's.
func AdoptStoredConsortiumID(home string, credentials *pki.Credentials) error {
	id, err := store.ReadConsortiumID(store.GetDirectory(home), credentials.GetIdentity().Name)
	if err != nil {
		return err
	}
	return adoptConsortiumID(credentials, id)
}
