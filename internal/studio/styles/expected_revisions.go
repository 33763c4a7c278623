package styles

// A home that replaces a lost one does not know which pairs were held back, or only those at the time of its copy. The coordinator
// has the revision of each shared style, which is a hash of its pairs. So such a home shares a style only with those pairs,
// until the owner shares it again. A matching import does not end that, because the held pairs may be absent for a while.

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/consent"
)

const expectedRevisionsFormatVersion = 1

type expectedRevisions struct {
	FormatVersion int `json:"format_version"`
	// Revisions holds the revision outside of which each style may have no pair. It is 0 if the lost home's is unknown.
	Revisions map[string]uint64 `json:"revisions"`
}

func getExpectedRevisionsPath(home string) string {
	return filepath.Join(pki.GetIdentityDirectory(home), "expected-revisions.json")
}

// CheckRevisionFormats fails if a file that StoreExpectedRevisions reads or replaces has a newer format. It changes nothing.
func CheckRevisionFormats(home string) error {
	directory := pki.GetIdentityDirectory(home)
	maxVersions := map[string]int{getExpectedRevisionsPath(home): expectedRevisionsFormatVersion}
	names, _ := fs.Glob(os.DirFS(directory), historyPrefix+"*"+historyExtension) // Only a malformed pattern is an error.
	for _, name := range names {
		maxVersions[filepath.Join(directory, name)] = historyFormatVersion
	}
	for path, maxVersion := range maxVersions {
		if err := jsonfile.ReadFile(path, maxVersion, &struct{}{}); errors.Is(err, jsonfile.ErrNewerFormat) {
			return err
		}
	}
	return nil
}

// StoreExpectedRevisions records in a joining home what an earlier one has published. No agent may run in home.
func StoreExpectedRevisions(home string, sharing *apiv1.Sharing, published *apiv1.StudioProfile) error {
	expected := expectedRevisions{expectedRevisionsFormatVersion, map[string]uint64{}}
	for _, name := range consent.ListStyleNames(sharing) {
		expected.Revisions[name] = 0
	}
	if err := atomicfile.CreateDirectory(pki.GetIdentityDirectory(home), 0o700); err != nil {
		return err
	}
	var histories map[string]*history
	if published.GetPredatesRestore() {
		var err error
		if histories, err = readHistories(home, slog.Default()); err != nil {
			return err
		}
	}
	for _, listed := range published.GetStyles() {
		revision := cmp.Or(listed.GetRevision(), listed.GetUndersizedRevision())
		// The lost home may have published another revision after the cluster's backup.
		if changes := cmp.Or(histories[listed.GetStyle()], &history{}).Changes; published.GetPredatesRestore() &&
			(len(changes) == 0 || changes[len(changes)-1].Revision != revision) {
			revision = 0
		}
		expected.Revisions[listed.GetStyle()] = revision
	}
	return jsonfile.WriteFile(getExpectedRevisionsPath(home), expected)
}

// readExpectedRevisions returns no entries if home has no such file.
func readExpectedRevisions(home string) (stored expectedRevisions, err error) {
	path := getExpectedRevisionsPath(home)
	if err := jsonfile.ReadFile(path, expectedRevisionsFormatVersion, &stored); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return stored, addRepairAdvice(err, "every pair is in its intended style", path)
	}
	return stored, nil
}

// ListUnmatchedRevisions returns the expected revision of each style whose history does not end within it. The profile must keep
// these, because the next join trusts it: the home's own revision is none yet, or one of a copy that may have held pairs.
// If the expected revisions are unreadable, every style has 0.
func (l *Library) ListUnmatchedRevisions() map[string]uint64 {
	stored, err := readExpectedRevisions(l.config.Home)
	if err != nil {
		stored.Revisions = map[string]uint64{}
	}
	for name, content := range l.listHistories() {
		if expected, isExpected := stored.Revisions[name]; err != nil {
			stored.Revisions[name] = 0
		} else if isExpected && content.hasOnlyPairsOf(expected) {
			delete(stored.Revisions, name)
		}
	}
	return stored.Revisions
}

// removeExpectedRevision removes the style's entry, if it has one and shouldRemove is true for it.
func (l *Library) removeExpectedRevision(styleName string, shouldRemove func(expected uint64) bool) error {
	l.expectedRevisionMutex.Lock()
	defer l.expectedRevisionMutex.Unlock()
	stored, err := readExpectedRevisions(l.config.Home)
	if err != nil {
		return err
	}
	expected, isExpected := stored.Revisions[styleName]
	if !isExpected || !shouldRemove(expected) {
		return nil
	}
	path := getExpectedRevisionsPath(l.config.Home)
	if delete(stored.Revisions, styleName); len(stored.Revisions) == 0 {
		return atomicfile.RemoveAll(path)
	}
	return jsonfile.WriteFile(path, stored)
}

// checkFirstRevision fails if a revision of a shared style, before the owner's first decision after the join, may have pairs that a
// lost home held back. content ends with that revision.
func (l *Library) checkFirstRevision(styleName string, number uint64, content *history) error {
	isBlocked, cause := false, "has other pairs than the studio's earlier home last shared"
	err := l.removeExpectedRevision(styleName, func(expected uint64) bool {
		if expected == 0 {
			cause = "has pairs that cannot be compared with those of the studio's earlier home"
		}
		isPrivate := consent.IsPrivate(l.config.GetSharing(), styleName)
		isBlocked = !isPrivate && number != expected && !content.hasOnlyPairsOf(expected)
		return isPrivate
	})
	if err != nil || !isBlocked {
		return err
	}
	command := "sketchmix studio share all|none|LIST"
	if styleName != "" {
		command += " --style " + styleName
	}
	return fmt.Errorf("style %s %s, and this home does not know which were held back; check that every file is in its "+
		"intended style, and repeat its present sharing with `%s`", formatStyleName(styleName), cause, command)
}

// AcceptPairs lets a style have other pairs than a lost home last shared, because the owner has stated its sharing again.
func (l *Library) AcceptPairs(styleName string) error {
	isBlocked := false
	err := l.removeExpectedRevision(styleName, func(uint64) bool {
		isBlocked = true
		return true
	})
	l.applyUpdate(func() {
		if target := l.styles[styleName]; target != nil && isBlocked {
			target.importing.problem, target.importing.retryTime = "", time.Time{}
		}
	})
	return err
}
