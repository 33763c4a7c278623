// Command sketchmix is the coordinator, the studio agent, and the tools around them.
package main

import (
	"os"

	"github.com/sketchmix/sketchmix/internal/cli"
)

func main() {
	os.Exit(cli.Run(os.Args[1:]))
}
