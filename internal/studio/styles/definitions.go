package styles

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/consent"
)

const definitionsFormatVersion = 2

// storedDefinitions is the agent's copy of the data set's definitions. It keeps a definition in force if its file is deleted
// by anything but RemoveStyle, whose caller obtains the owner's consent.
type storedDefinitions struct {
	FormatVersion int                 `json:"format_version"`
	Definitions   dataset.Definitions `json:"definitions"`
}

func (l *Library) getDefinitionsPath() string {
	return filepath.Join(pki.GetIdentityDirectory(l.config.Home), DefinitionsFile)
}

// readDefinitions and writeDefinitions require definitionMutex.
func (l *Library) readDefinitions() (dataset.Definitions, error) {
	if err := adoptRecordCopy(l.config.Home, DefinitionsFile); err != nil {
		return nil, err
	}
	var stored storedDefinitions
	if err := jsonfile.ReadAndMigrateFile(l.getDefinitionsPath(), definitionsFormatVersion, &stored); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, addRepairAdvice(err, "no file styles/NAME.txt is missing", l.getDefinitionsPath())
	}
	return stored.Definitions, updateRecordCopy(l.config.Home, DefinitionsFile)
}

func (l *Library) writeDefinitions(definitions dataset.Definitions) error {
	if err := jsonfile.WriteFile(l.getDefinitionsPath(), &storedDefinitions{definitionsFormatVersion, definitions}); err != nil {
		return err
	}
	return updateRecordCopy(l.config.Home, DefinitionsFile)
}

// scanStyles scans the data set, and updates the stored definitions and membership.
func (l *Library) scanStyles(ctx context.Context) (*Snapshot, error) {
	directory, isDirectory := l.config.Data.(DirectorySource)
	if !isDirectory {
		return l.config.Data.ScanStyles(ctx)
	}
	l.definitionMutex.Lock()
	defer l.definitionMutex.Unlock()
	previous, err := l.readDefinitions()
	if err != nil {
		return nil, err
	}
	snapshot, err := directory.scanWithDefinitions(ctx, previous, l.watcher)
	if err != nil {
		return nil, err
	}
	if err := l.declareSides(snapshot.listing); err != nil {
		return nil, err
	}
	if err := l.storeScannedDefinitions(previous, snapshot.listing.ListDefinitions()); err != nil {
		return nil, err
	}
	if err := l.applyMembership(ctx, snapshot); err != nil {
		return nil, err
	}
	return snapshot, nil
}

// storeScannedDefinitions requires definitionMutex.
func (l *Library) storeScannedDefinitions(previous, current dataset.Definitions) error {
	if maps.EqualFunc(current, previous, slices.Equal) {
		return nil
	}
	// This write comes first, because a stored definition no longer counts as new.
	if err := l.updateMembership(func(next *membership) error {
		next.invalidateOrigins(previous, current)
		return nil
	}); err != nil {
		return err
	}
	return l.writeDefinitions(current)
}

// DefineStyle is dataset.DefineStyleWithDefinitions for the studio's data directory. It returns once the library has the style.
func (l *Library) DefineStyle(ctx context.Context, name string, paths []string) error {
	return l.DefineNewStyle(ctx, name, paths, func([]string) error { return nil })
}

// DefineNewStyle is DefineStyle that calls reserveName with the names of the data set's styles, once paths are known to be valid.
// It changes nothing if reserveName fails.
func (l *Library) DefineNewStyle(ctx context.Context, name string, paths []string, reserveName func(usedNames []string) error) error {
	var isPostponed bool
	define := func(directory string) error {
		definitions, err := l.readDefinitions()
		if err != nil {
			return err
		}
		listing, err := dataset.ScanWithDefinitions(ctx, directory, definitions, nil)
		if err != nil {
			return err
		}
		if err := l.loadMembership(); err != nil {
			return err
		}
		// Only a scan creates the membership, which must record the lines taken from these definitions.
		if isPostponed = l.membership == nil && listing.HasNamedStyle(); isPostponed {
			return nil
		}
		isPrivate := func(styleName string) bool { return consent.IsPrivate(l.config.GetSharing(), styleName) }
		if err := listing.CheckDefinitionPaths(directory, name, paths, isPrivate); err != nil {
			return err
		}
		var usedNames []string
		for _, listed := range listing.Styles {
			usedNames = append(usedNames, listed.Name)
		}
		if err := reserveName(usedNames); err != nil {
			return err
		}
		// The next scan must not count an origin as a new definition.
		if err := l.storeScannedDefinitions(definitions, listing.ListDefinitions()); err != nil {
			return err
		}
		definitions = listing.ListDefinitions()
		taken, err := dataset.DefineStyleWithDefinitions(ctx, directory, name, paths, definitions, isPrivate)
		if err != nil {
			return err
		}
		named := dataset.NewPathSet(dataset.MakePathsRelative(directory, paths))
		var scannedPairs []dataset.IdentifiedPair // Those of a conflicting or invalid definition are not under its name.
		for _, scanned := range l.scanned {
			scannedPairs = append(scannedPairs, scanned.pairs...)
		}
		err = l.updateMembership(func(next *membership) error {
			next.invalidateOrigins(nil, dataset.Definitions{name: paths})
			next.recordTakenLines(name, taken, definitions, next.collectOriginPairs(l.scanned, named, taken))
			for originName, lines := range taken {
				// The owner may not know that her directory has photos of another private style, and may share the new one.
				implied := dataset.NewPathSet(slices.DeleteFunc(slices.Clone(lines), named.HasPath))
				for _, pair := range scannedPairs {
					if isPrivate(originName) && (implied.HasPath(pair.Paths[0]) || implied.HasPath(pair.Paths[1])) {
						next.Holds[pair.ContentID] = []hold{newHold(name, pair)}
					}
				}
			}
			return nil
		})
		if err != nil || len(definitions) == 0 {
			return err
		}
		for originName, lines := range taken {
			// A scan drops the lines that the new file lists. It would keep those below them in force.
			isImplied := dataset.NewPathSet(slices.DeleteFunc(slices.Clone(lines), named.HasPath)).HasPath
			if definitions[originName] = slices.DeleteFunc(definitions[originName], isImplied); len(definitions[originName]) == 0 {
				delete(definitions, originName)
			}
		}
		return l.writeDefinitions(definitions)
	}
	for range 2 { // changeDefinition ends with a scan.
		if err := l.changeDefinition(ctx, define); err != nil || !isPostponed {
			return err
		}
	}
	return apiv1.NewInvalidRequest("style %q is not added, because no scan of the named styles has succeeded: see `sketchmix studio status`", name)
}

// RemoveStyle reverts DefineStyle. The pairs return to the definition from which it took them, or else to the style in whose
// directories they are, and take its sharing. See selectReturnStyle for a definition that cannot take them back.
func (l *Library) RemoveStyle(ctx context.Context, name string) error {
	return l.changeDefinition(ctx, func(directory string) error {
		definitions, err := l.readDefinitions()
		if err != nil {
			return err
		}
		var listed dataset.Definitions
		current := dataset.NewPathSet(definitions[name])
		listing, scanErr := dataset.Scan(ctx, directory)
		if scanErr == nil {
			listed, current = listing.ListDefinitions(), listing.AddCounterparts(current)
		}
		return l.updateMembership(func(next *membership) error {
			var scanned map[string]scannedStyle
			if scanErr == nil && len(next.OriginPairs[name]) > 0 {
				if scanned, err = l.identifyPairs(ctx, listing); err != nil {
					return err
				}
			}
			next.invalidateOrigins(definitions, listed)
			next.invalidateReplacedOrigins(name, definitions, listed, func(originName string, lines []string) bool {
				// A replacement can look like an edit, so it must not widen the sharing of the returned pairs.
				return consent.IsPrivate(l.config.GetSharing(), originName) &&
					next.isEditedOrigin(name, originName, lines, scanned[originName].pairs)
			})
			next.invalidateAmbiguousOrigins(name, listed)
			earlierNames := next.findUnmovedPairs(name, scanned)
			originNames, err := l.returnTakenLines(directory, name, current, next.TakenLines[name], definitions, listed)
			if err != nil {
				return err
			}
			if isFileMissing := scanErr == nil && listed[name] == nil; !isFileMissing || definitions[name] == nil {
				if err := dataset.RemoveStyleDefinition(directory, name); err != nil {
					return err
				}
			}
			delete(definitions, name)
			delete(next.TakenLines, name)
			delete(next.OriginLines, name)
			delete(next.OriginPairs, name)
			for _, id := range next.removeStyle(name) {
				for _, originName := range originNames {
					if earlierName, isUnmoved := earlierNames[id]; isUnmoved && !slices.Contains(originNames, earlierName) {
						originName = earlierName
					}
					next.addPair(originName, id)
				}
				if next.Styles[id] == nil {
					delete(next.Holds, id)
					delete(next.HeldCopies, id)
					delete(next.HoldingStyles, id)
				}
			}
			deleteValues(next.HoldingStyles, func(_ uint64, holding holdingStyle) bool { return holding.Style == name })
			maps.DeleteFunc(next.FrozenPairs, func(_ uint64, frozen frozenPair) bool { return frozen.Style == name })
			return l.writeDefinitions(definitions)
		})
	})
}

// returnTakenLines gives the taken lines that the style still has, in current, back to their definitions, in stored and in their files,
// whose lines are listed. It returns the styles with a line that has been edited since, and whose pairs the style may still have.
func (l *Library) returnTakenLines(
	directory, name string, current dataset.PathSet, taken, stored, listed dataset.Definitions,
) (originNames []string, err error) {
	if stored[name] == nil {
		return nil, nil
	}
	for _, originName := range slices.Sorted(maps.Keys(taken)) {
		lines := taken[originName]
		returned := slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return !current.ContainsLine(line) })
		if len(returned) < len(lines) {
			originNames = append(originNames, originName)
		}
		if len(returned) == 0 {
			continue
		}
		originName = l.selectReturnStyle(originName, stored, listed)
		// If no file can be written, as after a directory has taken the name, the stored lines stay in force.
		if listed[originName] != nil {
			err = errors.Join(err, dataset.WriteStyleDefinition(directory, originName, slices.Concat(listed[originName], returned)))
		} else if listed != nil && stored[originName] == nil {
			_ = dataset.WriteStyleDefinition(directory, originName, returned)
		}
		stored[originName] = slices.Concat(stored[originName], returned)
	}
	return originNames, err
}

// selectReturnStyle returns the style that receives the lines that were taken from originName. They must neither be dropped nor
// enter another existing style, because either can widen their sharing. So if originName is invalid, as after invalidateOrigins,
// or selects the file of another definition, the result is an unused private name. It requires a loaded membership.
func (l *Library) selectReturnStyle(originName string, stored, listed dataset.Definitions) string {
	usedNames := slices.AppendSeq(slices.Collect(maps.Keys(stored)), maps.Keys(listed))
	usedNames = slices.DeleteFunc(usedNames, func(name string) bool { return name == originName })
	if dataset.ValidateStyleName(originName) == nil && !containsStyleName(usedNames, originName) {
		return originName
	}
	usedNames = slices.AppendSeq(usedNames, maps.Keys(l.scanned))
	for styleName, taken := range l.membership.TakenLines {
		usedNames = slices.AppendSeq(append(usedNames, styleName), maps.Keys(taken))
	}
	for number := 1; ; number++ {
		name := fmt.Sprint(dataset.UnlistedStylePrefix, number)
		if !containsStyleName(usedNames, name) && consent.IsPrivate(l.config.GetSharing(), name) {
			return name
		}
	}
}

func (l *Library) changeDefinition(ctx context.Context, change func(directory string) error) error {
	directory, isDirectory := l.config.Data.(DirectorySource)
	if !isDirectory {
		return apiv1.NewInvalidRequest("the studio's pairs are not in a directory")
	}
	l.definitionMutex.Lock()
	err := change(string(directory))
	l.definitionMutex.Unlock()
	if err != nil {
		return apiv1.NewInvalidRequest("%v", err)
	}
	l.requireNewScan()
	return l.waitForRequiredScan(ctx)
}
