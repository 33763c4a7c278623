package styles

// This file defines a style in a home without an agent. That home may be a standby or a replaced agent, so it records no scan.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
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
	HasStandby       bool
}

// DefineStyle is Library.DefineStyle with little hashing. It ends all deposits, because a path does not show which pair
// has been moved there, and only an agent can tell which styles have learned from it. It also makes uncheckedStyles private: those from which
// a pair may have moved into the style without being recognized, and which the other home's copy may therefore share again.
func (h StoppedHome) DefineStyle(ctx context.Context, author, name string, paths []string) (uncheckedStyles []string, _ error) {
	config, current := &Config{Records: h.Records, Decisions: h.Decisions}, h.Decisions.GetPolicy()
	s := &scanner{state: &state{config: config}, directory: cmp.Or(decodeDirectoryHistory(h.Path).Directory, h.DefaultDirectory)}
	if lines := s.listDefinitions()[name]; len(paths) > 0 && policy.IsPrivate(current.Sharing, name) {
		isListed := pairfiles.NewPathSet(lines).HasPath
		if !slices.ContainsFunc(pairfiles.MakePathsRelative(s.directory, paths), func(path string) bool { return !isListed(path) }) {
			return nil, nil // The owner repeats an unconfirmed command.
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
		return nil, fmt.Errorf("the style is not stored, so run `sketchmix studio pause` until the data directory can be read: %w", err)
	}
	var names []string
	for _, style := range listing.Styles {
		names = append(names, style.Name)
	}
	if existing, isFound := apiv1.MatchName(names, name); isFound {
		return nil, fmt.Errorf("style %q exists; choose another name", existing)
	}
	definitions, command, err := s.writeDefinition(listing, name, paths)
	if err != nil {
		return nil, err
	}
	if listing, err = listDirectory(definitions); err != nil {
		return nil, err
	}
	// The log's other lines change only by what the command has taken, because this directory may be a lagging copy.
	definitions[name] = listing.ListDefinitionFiles()[name]
	for originName, lines := range command.TakenLines {
		if definitions[originName] = slices.DeleteFunc(definitions[originName], pairfiles.NewPathSet(lines).HasPath); len(definitions[originName]) == 0 {
			delete(definitions, originName)
		}
	}
	photoPaths, possibleOrigins := h.listMovedPhotos(ctx, listing, name, current.Membership)
	if h.HasStandby { // Otherwise the next scan is of this directory.
		uncheckedStyles = slices.DeleteFunc(possibleOrigins, func(origin string) bool { return policy.IsPrivate(current.GetStudioSharing(), origin) })
	}
	for _, photoPath := range listing.ListPhotoPaths(name) {
		photoPaths = append(photoPaths, formatPath(photoPath))
	}
	scan := membership.Scan{Sharing: current.Sharing, OnlineOnlyStyles: current.ListOnlineOnlyStyles(), Time: time.Now(), Command: command}
	decision := membership.DecideDefinition(current.Membership, scan, definitions, photoPaths)
	privateStyles := slices.Compact(slices.Sorted(slices.Values(slices.Concat(decision.WithdrawnStyles, uncheckedStyles))))
	return uncheckedStyles, h.Decisions.Restrict(&policypb.Record{
		Author: author, Summary: "added style " + name, Membership: decision.Restriction,
		Sharing: policy.ListStyleSharing(nil, privateStyles...), WithdrawnStyles: policy.ListStyleNames(current.GetStudioSharing()),
	})
}

// listMovedPhotos returns the logged paths of the pairs that have been moved into the style since the last scan. The other home's copy
// may still have them there. If the style also has a new file that is no such pair, or is not hashed in time, possibleOrigins has the
// sorted names of the styles whose vanished pairs it has not found.
func (h StoppedHome) listMovedPhotos(
	ctx context.Context, listing *pairfiles.Listing, name string, state *membership.State,
) (loggedPaths, possibleOrigins []string) {
	stylesByPath, isLogged, locations := map[string]string{}, map[string]bool{}, state.ListLocations()
	for _, style := range listing.Styles {
		for _, photoPath := range listing.ListPhotoPaths(style.Name) {
			stylesByPath[formatPath(photoPath)] = style.Name
		}
	}
	expectedIDs := map[uint64]bool{}
	for _, style := range locations {
		for id, photoPaths := range style.PathsInUse {
			for _, photoPath := range photoPaths {
				isLogged[photoPath], expectedIDs[id] = true, expectedIDs[id] || stylesByPath[photoPath] == name
			}
		}
	}
	isLoggedPath := func(photoPath string) bool { return isLogged[formatPath(photoPath)] }
	fingerprints, deadline := readFingerprints(h.Path), time.Now().Add(maxStoppedHashDuration)
	isExpired := func() bool { return time.Now().After(deadline) }
	isUnchecked := func(photoPath string) bool { return !h.HasStandby || !isLoggedPath(photoPath) }
	// A moved pair may have replaced one at a logged path. The hashing fails only when ctx ends, which must not lose the restriction.
	unexpectedIDs, _ := listing.HashStyle(ctx, name, fingerprints, isUnchecked, isExpired)
	unexpectedIDs = maps.Clone(unexpectedIDs)
	maps.DeleteFunc(unexpectedIDs, func(id uint64, _ bool) bool { return expectedIDs[id] })
	unmatchedCount := len(slices.DeleteFunc(listing.ListPhotoPaths(name), isLoggedPath))
	if unmatchedCount+len(unexpectedIDs) == 0 {
		return nil, nil
	}
	vanishedPaths, origins := map[uint64][]string{}, map[uint64][]string{}
	for origin, style := range locations {
		presentIDs, _ := listing.HashStyle(ctx, origin, fingerprints, isUnchecked, isExpired) // Another pair may have taken a path.
		for id, photoPaths := range style.PathsInUse {
			for _, photoPath := range photoPaths {
				if listedStyle, isListed := stylesByPath[photoPath]; !isListed || (listedStyle == origin && h.HasStandby && !presentIDs[id]) {
					vanishedPaths[id], origins[id] = append(vanishedPaths[id], photoPath), append(origins[id], origin)
				}
			}
		}
	}
	if len(vanishedPaths) == 0 {
		return nil, nil
	}
	hashedIDs, _ := listing.HashStyle(ctx, name, pairfiles.DecodeFingerprints(nil), isLoggedPath, isExpired)
	for id := range unexpectedIDs {
		if !hashedIDs[id] {
			unmatchedCount++
		}
	}
	for id, photoPaths := range vanishedPaths {
		if hashedIDs[id] || unexpectedIDs[id] {
			loggedPaths, unmatchedCount = append(loggedPaths, photoPaths...), unmatchedCount-1
		} else {
			possibleOrigins = append(possibleOrigins, origins[id]...)
		}
	}
	if unmatchedCount == 0 {
		return loggedPaths, nil
	}
	return loggedPaths, slices.Compact(slices.Sorted(slices.Values(possibleOrigins)))
}
