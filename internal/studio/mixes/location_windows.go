package mixes

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// identifyDirectory returns a text that differs for a copy of a directory: by its creation time, its path or its machine.
func identifyDirectory(path string) (string, error) {
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	machine, _ := os.Hostname()
	path, err = filepath.Abs(path)
	return fmt.Sprintf("%s:%d on %s", path, info.Sys().(*syscall.Win32FileAttributeData).CreationTime.Nanoseconds(), machine), err
}
