// Command train writes the weights of the outline detector to the file that its argument names.
package main

import (
	"log"
	"os"

	"github.com/sketchmix/sketchmix/internal/model/gan/outline"
)

const stepCount = 250_000

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: train OUTPUT_FILE")
	}
	if err := os.WriteFile(os.Args[1], outline.TrainWeights(stepCount), 0o600); err != nil {
		log.Fatal(err)
	}
}
