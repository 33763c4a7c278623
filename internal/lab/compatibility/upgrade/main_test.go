package upgrade

import (
	"log"
	"os"
	"testing"

	"go.uber.org/goleak"
)

// binaryDirectory holds the builds that the tests share.
var binaryDirectory string

func TestMain(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "sketchmix-upgrade-"); err != nil {
		log.Fatal(err)
	}
	goleak.VerifyTestMain(m, goleak.Cleanup(func(exitCode int) {
		_ = os.RemoveAll(binaryDirectory)
		os.Exit(exitCode)
	}))
}
