//go:build !linux

package decoding

import "os"

func getExecutablePath() (string, error) { return os.Executable() }
