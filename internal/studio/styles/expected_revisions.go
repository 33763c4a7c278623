package styles

// A home that replaces a lost one does not know which pairs were held back, or only those at the time of its copy. The coordinator
// has the revision of each shared style, which is a hash of its pairs. So such a home shares a style only with exactly those pairs,
// until the owner shares it again.

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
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
	// Revisions holds the revision that each style's first import after the join must have. It is 0 if the lost home had published none.
	Revisions map[string]uint64 `json:"revisions"`
}

func getExpectedRevisionsPath(home string) string {
	return filepath.Join(pki.GetIdentityDirectory(home), "expected-revisions.json")
}

// StoreExpectedRevisions records in a joining home what an earlier one has published. No agent may run in home.
func StoreExpectedRevisions(home string, sharing *apiv1.Sharing, published *apiv1.StudioProfile) error {
	expected := expectedRevisions{expectedRevisionsFormatVersion, map[string]uint64{}}
	for _, name := range consent.ListStyleNames(sharing) {
		expected.Revisions[name] = 0
	}
	for _, listed := range published.GetStyles() {
		expected.Revisions[listed.GetStyle()] = cmp.Or(listed.GetRevision(), listed.GetUndersizedRevision())
	}
	if err := atomicfile.CreateDirectory(pki.GetIdentityDirectory(home), 0o700); err != nil {
		return err
	}
	return jsonfile.WriteFile(getExpectedRevisionsPath(home), expected)
}

// removeExpectedRevision removes the style's entry, if it has one, unless check fails for it.
func (l *Library) removeExpectedRevision(styleName string, check func(expected uint64) error) error {
	l.expectedRevisionMutex.Lock()
	defer l.expectedRevisionMutex.Unlock()
	path, stored := getExpectedRevisionsPath(l.config.Home), expectedRevisions{}
	if err := jsonfile.ReadFile(path, expectedRevisionsFormatVersion, &stored); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return addRepairAdvice(err, "every pair is in its intended style", path)
	}
	expected, isExpected := stored.Revisions[styleName]
	if !isExpected {
		return nil
	}
	if err := check(expected); err != nil {
		return err
	}
	if delete(stored.Revisions, styleName); len(stored.Revisions) == 0 {
		return atomicfile.RemoveAll(path)
	}
	return jsonfile.WriteFile(path, stored)
}

// checkFirstRevision fails if the first revision of a shared style after the join may have pairs that a lost home held back.
func (l *Library) checkFirstRevision(styleName string, number uint64) error {
	return l.removeExpectedRevision(styleName, func(expected uint64) error {
		if number == expected || consent.IsPrivate(l.config.GetSharing(), styleName) {
			return nil
		}
		command := "sketchmix studio share all|none|LIST"
		if styleName != "" {
			command += " --style " + styleName
		}
		return fmt.Errorf("style %s has other pairs than the studio's earlier home last shared, and this home does not know which "+
			"were held back; check that every file is in its intended style, and run `%s`", formatStyleName(styleName), command)
	})
}

// AcceptPairs lets a style have other pairs than a lost home last shared, because the owner has stated its sharing again.
func (l *Library) AcceptPairs(styleName string) error {
	isBlocked := false
	err := l.removeExpectedRevision(styleName, func(uint64) error {
		isBlocked = true
		return nil
	})
	l.applyUpdate(func() {
		if target := l.styles[styleName]; target != nil && isBlocked {
			target.importing.problem, target.importing.retryTime = "", time.Time{}
		}
	})
	return err
}
