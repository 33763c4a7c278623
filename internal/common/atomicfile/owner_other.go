//go:build !unix

package atomicfile

import "os"

// copyOwnership is unnecessary on Windows, where a file inherits the access list of its directory.
func copyOwnership(string, *os.File) {}
