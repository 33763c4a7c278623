// Package purego replaces github.com/ebitengine/purego with a loader that loads nothing.
//
// The HEIC and AVIF modules use that package to prefer a system library to their own WebAssembly decoder. Importing it makes
// the binary depend on the system's C library even without cgo, and a system decoder could crash the agent on a malformed file.
package purego

import "errors"

// The modes that callers pass to Dlopen.
const (
	RTLD_NOW = 1 << iota
	RTLD_GLOBAL
)

// Dlopen always fails.
func Dlopen(string, int) (uintptr, error) { return 0, errors.ErrUnsupported }

// RegisterLibFunc always panics, as the original does for a missing symbol. The callers recover.
func RegisterLibFunc(any, uintptr, string) { panic(errors.ErrUnsupported) }
