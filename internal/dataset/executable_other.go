//go:build !linux

package dataset

import "os"

func getExecutablePath() (string, error) { return os.Executable() }
