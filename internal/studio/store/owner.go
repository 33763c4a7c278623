package store

// This file reads the owner of a store that is not open.

import (
	"log/slog"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReadConsortiumID returns the consortium in the owner of the store in directory, or "" unless that store exists and is of studio.
func ReadConsortiumID(directory, studio string) (string, error) {
	closed := &database{fileSystem: vfs.Default, directory: directory, logger: slog.New(slog.DiscardHandler)}
	records, _, err := closed.readRawRecords(directory)
	if id, isOfStudio := strings.CutPrefix(string(records[string(prefixOwner)].value), JoinOwner(studio, "")); isOfStudio {
		return id, err
	}
	return "", err
}

// HasGeneratorsOf reports whether the store in directory has an intact generator that was stored for owner.
func HasGeneratorsOf(directory, owner string) bool {
	mixes, _ := listMixFiles(GetGeneratorDirectory(directory))
	for _, mix := range mixes {
		if header, _, _ := (&Generators{directory: directory}).readGeneratorFile(mix); header.GetOwner() == owner {
			return true
		}
	}
	return false
}
