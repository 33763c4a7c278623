package styles

// This file defines a style in a home without an agent. That home may be a standby or a replaced agent, so it records no scan.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/membership"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// maxStoppedHashDuration bounds the delay of a restriction.
const maxStoppedHashDuration = 5 * time.Second

// StoppedHome is an open home without an agent.
type StoppedHome struct {
	Path string
	// DefaultDirectory is the data directory unless the home has scanned another.
	DefaultDirectory string
	Records          *records.Store
	Decisions        *decisions.Log
}

// DefineStyle is Library.DefineStyle with little hashing. It ends all deposits, because a path does not show which pair
// has been moved there, and only an agent can tell which styles have learned from it.
func (h StoppedHome) DefineStyle(ctx context.Context, author, name string, paths []string) error {
	config, current := &Config{Records: h.Records, Decisions: h.Decisions}, h.Decisions.GetPolicy()
	s := &scanner{state: &state{config: config}, directory: cmp.Or(decodeDirectoryHistory(h.Path).Directory, h.DefaultDirectory)}
	if lines := s.listDefinitions()[name]; len(paths) > 0 && policy.IsPrivate(current.Sharing, name) {
		isListed := pairfiles.NewPathSet(lines).HasPath
		if !slices.ContainsFunc(pairfiles.MakePathsRelative(s.directory, paths), func(path string) bool { return !isListed(path) }) {
			return nil // The owner repeats an unconfirmed command.
		}
	}
	listDirectory := func(definitions pairfiles.Definitions) (*pairfiles.Listing, error) {
		listing, err := pairfiles.ScanWithDefinitions(ctx, s.directory, definitions, nil)
		if err != nil {
			return nil, err
		}
		return listing, s.declareSides(listing)
	}
	listing, err := listDirectory(s.listDefinitions())
	if err != nil {
		return fmt.Errorf("the style is not stored, so run `sketchmix studio pause` until the data directory can be read: %w", err)
	}
	var names []string
	for _, style := range listing.Styles {
		names = append(names, style.Name)
	}
	if existing, isFound := apiv1.MatchName(names, name); isFound {
		return fmt.Errorf("style %q exists; choose another name", existing)
	}
	definitions, command, err := s.writeDefinition(listing, name, paths)
	if err != nil {
		return err
	}
	if listing, err = listDirectory(definitions); err != nil {
		return err
	}
	// The log's other lines change only by what the command has taken, because this directory may be a lagging copy.
	definitions[name] = listing.ListDefinitionFiles()[name]
	for originName, lines := range command.TakenLines {
		if definitions[originName] = slices.DeleteFunc(definitions[originName], pairfiles.NewPathSet(lines).HasPath); len(definitions[originName]) == 0 {
			delete(definitions, originName)
		}
	}
	photoPaths := listMovedPhotos(ctx, listing, name, current.Membership)
	for _, photoPath := range listing.ListPhotoPaths(name) {
		photoPaths = append(photoPaths, formatPath(photoPath))
	}
	scan := membership.Scan{Sharing: current.Sharing, OnlineOnlyStyles: current.ListOnlineOnlyStyles(), Time: time.Now(), Command: command}
	decision := membership.DecideDefinition(current.Membership, scan, definitions, photoPaths)
	return h.Decisions.Restrict(&policypb.Record{
		Author: author, Summary: "added style " + name, Membership: decision.Restriction,
		Sharing: policy.ListStyleSharing(nil, decision.WithdrawnStyles...), WithdrawnStyles: policy.ListStyleNames(current.GetStudioSharing()),
	})
}

// listMovedPhotos returns the logged paths of the pairs that have been moved into the style since the last scan. The other home's copy
// may still have them there.
func listMovedPhotos(ctx context.Context, listing *pairfiles.Listing, name string, state *membership.State) (loggedPaths []string) {
	isPresent, isLogged, vanishedPaths := map[string]bool{}, map[string]bool{}, map[uint64][]string{}
	for _, style := range listing.Styles {
		for _, photoPath := range listing.ListPhotoPaths(style.Name) {
			isPresent[formatPath(photoPath)] = true
		}
	}
	for _, style := range state.ListLocations() {
		for id, photoPaths := range style.PathsInUse {
			for _, photoPath := range photoPaths {
				if isLogged[photoPath] = true; !isPresent[photoPath] {
					vanishedPaths[id] = append(vanishedPaths[id], photoPath)
				}
			}
		}
	}
	if len(vanishedPaths) == 0 {
		return nil
	}
	startTime := time.Now()
	hashedIDs, _ := listing.HashStyle(ctx, name, func(photoPath string) bool { return isLogged[formatPath(photoPath)] },
		func() bool { return time.Since(startTime) > maxStoppedHashDuration }) // It fails only when ctx ends, which must not lose the restriction.
	for id := range hashedIDs {
		loggedPaths = append(loggedPaths, vanishedPaths[id]...)
	}
	return loggedPaths
}
