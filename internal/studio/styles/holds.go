package styles

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
	"github.com/sketchmix/sketchmix/internal/studio/consent"
)

func getMembershipPath(home string) string {
	return filepath.Join(pki.GetIdentityDirectory(home), MembershipFile)
}

// readMembership returns nil if the studio has none.
func readMembership(home string) (*membership, error) {
	stored := &membership{}
	if err := jsonfile.ReadFile(getMembershipPath(home), membershipFormatVersion, stored); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, addRepairAdvice(err, "every pair is in its intended style", getMembershipPath(home))
	}
	return stored.cloneMembership(), nil
}

// addRepairAdvice leaves an error of the file system as it is, because the file may be intact.
func addRepairAdvice(err error, condition, filePath string) error {
	if _, isPathError := errors.AsType[*fs.PathError](err); isPathError {
		return err
	}
	return fmt.Errorf("%w; check that %s, and remove %s", err, condition, filePath)
}

// MergeMemberships adds the record of the pairs' styles in sourceHome, an extracted backup, to that in home.
func MergeMemberships(sourceHome, home string) error {
	return mergeMembershipFiles(sourceHome, home, (*membership).addMembership)
}

// MergeUnorderedMemberships is MergeMemberships for a backup that may be later than home, whatever their write counts.
func MergeUnorderedMemberships(sourceHome, home string) error {
	return mergeMembershipFiles(sourceHome, home, func(merged, archived *membership) { merged.mergeMembership(archived, false) })
}

func mergeMembershipFiles(sourceHome, home string, merge func(merged, archived *membership)) error {
	archived, _ := readMembership(sourceHome) // Damage from before the backup must not cost the rest.
	if archived == nil {
		return nil
	}
	existing, err := readMembership(home)
	if err != nil {
		return err
	}
	merged := cmp.Or(existing, newMembership())
	merge(merged, archived)
	return writeMembership(home, merged)
}

// HasLaterMembership reports whether the membership in home continues the one in sourceHome, an extracted backup.
func HasLaterMembership(sourceHome, home string) bool {
	archived, _ := readMembership(sourceHome)
	existing, _ := readMembership(home)
	return archived != nil && existing != nil && archived.isEarlierStateOf(existing)
}

func writeMembership(home string, next *membership) error {
	next.RecordID, next.WriteCount = cmp.Or(next.RecordID, rand.Text()), next.WriteCount+1
	if err := jsonfile.WriteFile(getMembershipPath(home), next); err != nil {
		return err
	}
	return updateRecordCopy(home, MembershipFile)
}

// loadMembership and the methods below require definitionMutex.
func (l *Library) loadMembership() error {
	if l.membership != nil {
		return nil
	}
	if err := adoptRecordCopy(l.config.Home, MembershipFile); err != nil {
		return err
	}
	stored, err := readMembership(l.config.Home)
	if stored == nil {
		return err
	}
	if err := updateRecordCopy(l.config.Home, MembershipFile); err != nil {
		return err
	}
	l.membership = stored
	return nil
}

func (l *Library) storeMembership(next *membership) error {
	if l.membership == nil || !next.isEqual(l.membership) {
		if err := writeMembership(l.config.Home, next); err != nil {
			return err
		}
	}
	l.membership = next
	return nil
}

// updateMembership applies update to a copy, and stores that unless update fails.
func (l *Library) updateMembership(update func(*membership) error) error {
	if err := l.loadMembership(); err != nil {
		return err
	}
	next := cmp.Or(l.membership, newMembership()).cloneMembership()
	if err := update(next); err != nil || l.membership == nil {
		return err
	}
	return l.storeMembership(next)
}

// applyMembership durably assigns the pairs of snapshot to their styles, and removes the held ones from it.
func (l *Library) applyMembership(ctx context.Context, snapshot *Snapshot) error {
	if err := l.loadMembership(); err != nil {
		return err
	}
	// An archive that has only ever been the default style needs no record.
	if listing := snapshot.listing; l.membership == nil && !listing.HasNamedStyle() {
		return nil
	}
	scanned, err := l.identifyPairs(ctx, snapshot.listing)
	if err != nil {
		return err
	}
	l.scanned = scanned
	previous, importedPaths := l.membership, l.listImportedPaths()
	if previous == nil {
		if err := l.addRenamedPaths(ctx, snapshot.listing, importedPaths); err != nil {
			return err
		}
		previous = inferMembership(scanned, importedPaths)
	}
	for _, name := range previous.listReplacedStyles(scanned, importedPaths) {
		if !consent.IsPrivate(l.config.GetSharing(), name) {
			l.config.Logger.Warn("a style has none of its earlier pairs, so it is private until it is shared again", "style", name)
		}
		if err := l.config.WithdrawStyle(name); err != nil {
			return err
		}
		previous = previous.cloneMembership()
		for _, id := range previous.removeStyle(name) {
			previous.addPair(name+earlierStyleSuffix, id)
		}
	}
	if err := l.storeMembership(previous.assignPairs(scanned, l.config.GetSharing())); err != nil {
		return err
	}
	snapshot.holds, snapshot.defaultPairCount = map[string][]dataset.Problem{}, l.membership.countDefaultPairs()
	for _, listed := range snapshot.listing.Styles {
		heldPaths, newPaths := map[string]bool{}, map[string]bool{}
		for _, pair := range scanned[listed.Name].pairs {
			if l.membership.isHeld(listed.Name, pair) {
				heldPaths[pair.Paths[0]] = true
			} else if !l.membership.hasPair(listed.Name, pair.ContentID) {
				newPaths[pair.Paths[0]] = true
			}
		}
		listed.ExcludeNewPairs(newPaths)
		if len(heldPaths) > 0 {
			listed.ExcludePairs(heldPaths)
			snapshot.holds[listed.Name] = l.membership.describeHolds(listed.Name, scanned[listed.Name].pairs)
		}
	}
	return nil
}

// identifyPairs keeps the files' digests in a cache, whose loss costs one short read per file.
func (l *Library) identifyPairs(ctx context.Context, listing *dataset.Listing) (map[string]scannedStyle, error) {
	cachePath := filepath.Join(pki.GetStateDirectory(l.config.Home), "content-digests-v1")
	if l.digests == nil {
		if encoded, err := blobfile.Read(cachePath); err != nil || gob.NewDecoder(bytes.NewReader(encoded)).Decode(&l.digests) != nil {
			l.digests = nil
		}
	}
	pairsByStyle, digests, err := listing.IdentifyPairs(ctx, l.digests)
	if err != nil {
		return nil, err
	}
	if encoded := (&bytes.Buffer{}); !maps.Equal(digests, l.digests) && gob.NewEncoder(encoded).Encode(digests) == nil {
		_ = blobfile.WriteUnsynced(cachePath, encoded.Bytes())
	}
	l.digests = digests
	scanned := map[string]scannedStyle{}
	for name, pairs := range pairsByStyle {
		current := scannedStyle{pairs: pairs}
		if listed := listing.FindStyle(name); listed != nil {
			current = scannedStyle{pairs, listed.IsDefinition(), listed.HasUnmatchedLine(), listed.GetNestedUnmatchedStyle()}
		}
		scanned[name] = current
	}
	return scanned, nil
}

// listImportedPaths returns the set of the photos of each style's latest revision.
func (l *Library) listImportedPaths() map[string]map[string]bool {
	importedPaths := map[string]map[string]bool{}
	for name, content := range l.listHistories() {
		importedPaths[name] = map[string]bool{}
		for _, paths := range content.listLatestPairs() {
			for _, photoPath := range paths {
				importedPaths[name][photoPath] = true
			}
		}
	}
	return importedPaths
}

// addRenamedPaths adds to importedPaths the present paths of each style's imported pairs. Without a membership, only the hashes of
// whole files show that they were renamed. It reads no file while every imported path has a pair.
func (l *Library) addRenamedPaths(ctx context.Context, listing *dataset.Listing, importedPaths map[string]map[string]bool) error {
	isKnown, isMissing := map[string]bool{}, map[string]bool{}
	for _, paths := range importedPaths {
		maps.Copy(isKnown, paths)
	}
	maps.Copy(isMissing, isKnown)
	isUnknown := map[string]bool{}
	for _, current := range l.scanned {
		for _, pair := range current.pairs {
			isUnknown[pair.Paths[0]] = !isImported(isKnown, pair)
			delete(isMissing, pair.Paths[0])
			delete(isMissing, pair.Paths[1])
		}
	}
	if len(isMissing) == 0 {
		return nil
	}
	idsByPath, err := listing.ComputeEntryIDs(ctx, func(photoPath string) bool { return isUnknown[photoPath] })
	if err != nil {
		return err
	}
	findDefinitions := listing.NewDefinitionFinder()
	for name, content := range l.listHistories() {
		importedPairs := content.listLatestPairs()
		for photoPath, ids := range idsByPath {
			var earlierPaths, definitionNames []string
			for _, id := range ids {
				earlierPaths = append(earlierPaths, importedPairs[id]...)
			}
			if len(earlierPaths) == 0 {
				continue
			}
			for _, candidate := range append(earlierPaths, photoPath) {
				definitionNames = append(definitionNames, findDefinitions(candidate)...)
			}
			ownerName := l.selectRenamedPairStyle(name, definitionNames)
			if importedPaths[ownerName] == nil {
				importedPaths[ownerName] = map[string]bool{}
			}
			importedPaths[ownerName][photoPath] = true
		}
	}
	return nil
}

// selectRenamedPairStyle returns the style of a renamed pair that importerName has imported, and whose earlier or present path is in
// the definitions definitionNames. That import may predate a definition, as after a pause.
func (l *Library) selectRenamedPairStyle(importerName string, definitionNames []string) string {
	sharing, selectedName := l.config.GetSharing(), importerName
	for _, name := range definitionNames {
		switch {
		case name == importerName || name == selectedName:
		case !l.scanned[name].hasUnmatchedLine && !consent.IsWider(sharing, importerName, name):
		case selectedName != importerName || consent.IsWider(sharing, name, importerName):
			return dataset.ConflictStyle
		default:
			selectedName = name
		}
	}
	return selectedName
}

// describeHolds lists a style's held photos, or their directory if the style uses no pair in or below it.
func (m *membership) describeHolds(styleName string, pairs []dataset.IdentifiedPair) (problems []dataset.Problem) {
	hasUsedPair := map[string]bool{".": true}
	for _, pair := range pairs {
		if m.hasPair(styleName, pair.ContentID) {
			for name := path.Dir(newHold(styleName, pair).Path); !hasUsedPair[name]; name = path.Dir(name) {
				hasUsedPair[name] = true
			}
		}
	}
	type holdGroup struct{ path, originName string }
	counts := map[holdGroup]int{}
	for _, pair := range pairs {
		if m.isHeld(styleName, pair) {
			group := holdGroup{newHold(styleName, pair).Path, strings.Join(m.Styles[pair.ContentID], ", ")}
			if !hasUsedPair[path.Dir(group.path)] {
				group.path = path.Dir(group.path)
			}
			counts[group]++
		}
	}
	for group, count := range counts {
		subject := fmt.Sprintf("%d pairs are", count)
		if count == 1 {
			subject = "1 pair is"
		}
		problems = append(problems, dataset.Problem{Path: group.path, Reason: fmt.Sprintf(
			"%s from style %s and held back from style %s; move the files back or correct the definition, or run "+
				"`sketchmix studio style release %q`",
			subject, formatStyleName(group.originName), formatStyleName(styleName), group.path)})
	}
	slices.SortFunc(problems, func(first, second dataset.Problem) int {
		return cmp.Or(strings.Compare(first.Path, second.Path), strings.Compare(first.Reason, second.Reason))
	})
	return problems
}

func formatStyleName(name string) string {
	if name == "" || name[0] == ' ' || name[0] == ',' {
		return "(default)" + name
	}
	return name
}

// ReleasePairs lets the held pairs at or below paths join the styles in which they are, and take their sharing. paths are as
// in dataset.DefineStyle. It returns once the library has applied that.
func (l *Library) ReleasePairs(ctx context.Context, paths []string) error {
	return l.changeDefinition(ctx, func(directory string) error {
		return l.updateMembership(func(next *membership) error {
			var heldPaths []string
			for _, holds := range next.Holds {
				for _, held := range holds {
					heldPaths = append(heldPaths, held.Path)
				}
			}
			paths := dataset.MakePathsRelative(directory, paths)
			set, isMatched := dataset.ResolvePaths(paths, slices.Values(heldPaths))
			if index := slices.Index(isMatched, false); index >= 0 {
				return fmt.Errorf("no pair at %q is held back; expected a photo or a directory of photos that "+
					"`sketchmix studio style list` names", paths[index])
			}
			next.releasePairs(set)
			return nil
		})
	})
}
