package pairfiles

import (
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/windows"
)

// readFileStatus follows symbolic links.
func readFileStatus(path string) (fileStatus, error) {
	info, err := os.Stat(path)
	if err != nil {
		return fileStatus{}, err
	}
	status := fileStatus{isDirectory: info.IsDir(), isRegular: info.Mode().IsRegular(), sizeBytes: info.Size(), modifiedNs: info.ModTime().UnixNano()}
	if status.isRegular {
		status.changedNs = readChangeTime(path)
	}
	return status, nil
}

// readDevice returns a value that is equal for the paths of one mounted file system.
func readDevice(path string) (string, error) {
	_, err := os.Stat(path)
	return filepath.VolumeName(path), err
}

// fileBasicInfo has the layout of FILE_BASIC_INFO.
type fileBasicInfo struct {
	_          [3]int64 // the times of the creation, the last access and the last write
	changeTime windows.Filetime
	_          [2]uint32 // the attributes, and padding
}

// readChangeTime follows symbolic links, and returns 0 if the file system reports no change time. The Unix time in nanoseconds reveals a replacement
// that restores the size and the modification time.
func readChangeTime(path string) int64 {
	name, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return 0
	}
	const shareMode = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE | windows.FILE_SHARE_DELETE
	const flags = windows.FILE_FLAG_BACKUP_SEMANTICS | windows.FILE_FLAG_OPEN_NO_RECALL
	handle, err := windows.CreateFile(name, windows.FILE_READ_ATTRIBUTES, shareMode, nil, windows.OPEN_EXISTING, flags, 0)
	if err != nil {
		return 0
	}
	defer func() { _ = windows.CloseHandle(handle) }()
	var info fileBasicInfo
	if windows.GetFileInformationByHandleEx(handle, windows.FileBasicInfo, (*byte)(unsafe.Pointer(&info)), uint32(unsafe.Sizeof(info))) != nil {
		return 0
	}
	return info.changeTime.Nanoseconds()
}
