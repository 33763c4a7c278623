package standby

import (
	"fmt"
	"os"
	"syscall"
)

func describeFileCreation(path string) (string, error) {
	info, err := os.Stat(path)
	if err != nil {
		return "", err
	}
	return fmt.Sprint(info.Sys().(*syscall.Win32FileAttributeData).CreationTime.Nanoseconds()), nil
}
