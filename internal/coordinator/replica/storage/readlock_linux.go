package storage

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// lockForReading conflicts with vfs.FS.Lock, and needs no write access.
func lockForReading(path string) (io.Closer, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
