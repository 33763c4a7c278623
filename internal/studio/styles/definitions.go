package styles

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const definitionsFormatVersion = 1

// storedDefinitions is the agent's copy of the data set's definitions. It keeps a definition in force if its file is deleted
// by anything but RemoveStyle, whose caller obtains the owner's consent.
type storedDefinitions struct {
	FormatVersion int                 `json:"format_version"`
	Definitions   dataset.Definitions `json:"definitions"`
}

func (l *Library) getDefinitionsPath() string {
	return filepath.Join(pki.GetIdentityDirectory(l.config.Home), "style-definitions.json")
}

// readDefinitions and writeDefinitions require definitionMutex.
func (l *Library) readDefinitions() (dataset.Definitions, error) {
	var stored storedDefinitions
	err := jsonfile.ReadFile(l.getDefinitionsPath(), definitionsFormatVersion, &stored)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, addRepairAdvice(err, "no file styles/NAME.txt is missing", l.getDefinitionsPath())
	}
	return stored.Definitions, nil
}

func (l *Library) writeDefinitions(definitions dataset.Definitions) error {
	return jsonfile.WriteFile(l.getDefinitionsPath(), &storedDefinitions{definitionsFormatVersion, definitions})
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
	if current := snapshot.listing.ListDefinitions(); !maps.EqualFunc(current, previous, slices.Equal) {
		if err := l.writeDefinitions(current); err != nil {
			return nil, err
		}
	}
	if err := l.applyMembership(ctx, snapshot); err != nil {
		return nil, err
	}
	return snapshot, nil
}

// DefineStyle is dataset.DefineStyle for the studio's data directory. It returns once the library has the style.
func (l *Library) DefineStyle(ctx context.Context, name string, paths []string) error {
	return l.changeDefinition(ctx, func(directory string) error { return dataset.DefineStyle(ctx, directory, name, paths) })
}

// RemoveStyle reverts DefineStyle. The pairs return to the style in whose directories they are, and take its sharing.
func (l *Library) RemoveStyle(ctx context.Context, name string) error {
	return l.changeDefinition(ctx, func(directory string) error {
		definitions, err := l.readDefinitions()
		if err != nil {
			return err
		}
		listing, err := dataset.Scan(ctx, directory)
		if isFileMissing := err == nil && listing.ListDefinitions()[name] == nil; !isFileMissing || definitions[name] == nil {
			if err := dataset.RemoveStyleDefinition(directory, name); err != nil {
				return err
			}
		}
		delete(definitions, name)
		if err := l.writeDefinitions(definitions); err != nil {
			return err
		}
		return l.updateMembership(func(next *membership) error {
			for _, id := range next.removeStyle(name) {
				if next.Styles[id] == nil {
					delete(next.Holds, id)
				}
			}
			return nil
		})
	})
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
