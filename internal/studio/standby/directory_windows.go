package standby

import (
	"fmt"
	"os"
	"syscall"
)

// describeFileCreation includes the file's index, because robocopy and backup programs keep its creation time.
func describeFileCreation(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	var info syscall.ByHandleFileInformation
	err = syscall.GetFileInformationByHandle(syscall.Handle(file.Fd()), &info)
	return fmt.Sprint(info.FileIndexHigh, info.FileIndexLow, info.CreationTime.Nanoseconds()), err
}

// hasForeignModificationTime is false, because NTFS updates a file's times lazily.
func hasForeignModificationTime(string) bool { return false }
