package atomicfile

import (
	"cmp"
	"os"

	"golang.org/x/sys/windows"
)

// renameFile returns once the new name is durable, because SyncDirectory does nothing on Windows.
func renameFile(oldPath, newPath string) error {
	oldName, oldErr := windows.UTF16PtrFromString(oldPath)
	newName, newErr := windows.UTF16PtrFromString(newPath)
	err := cmp.Or(oldErr, newErr)
	if err == nil {
		err = windows.MoveFileEx(oldName, newName, windows.MOVEFILE_REPLACE_EXISTING|windows.MOVEFILE_WRITE_THROUGH)
	}
	if err != nil {
		return &os.LinkError{Op: "rename", Old: oldPath, New: newPath, Err: err}
	}
	return nil
}
