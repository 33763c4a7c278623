package styles

// This file has the owner's commands. Each returns once the library has applied it or, during a long hashing, once the log has it.

import (
	"context"
	"errors"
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
)

// DefineStyle makes the pairs at paths a new, private style, as in pairfiles.Listing.DefineStyle.
func (s *scanner) DefineStyle(ctx context.Context, author, name string, paths []string) error {
	return s.runCommand(ctx, func(current *Snapshot) error {
		if existing, isFound := apiv1.MatchName(slices.Sorted(maps.Keys(current.Styles)), name); isFound {
			return fmt.Errorf("style %q exists; choose another name", existing)
		}
		definitions, command, err := s.writeDefinition(current.listing, name, paths)
		if err != nil {
			return err
		}
		// A hold needs its pair's hash. Meanwhile, the definition's file ends the deposits.
		for err = errHashingIncomplete; errors.Is(err, errHashingIncomplete); {
			_, err = s.assignPairsLocked(ctx, definitions, ownerCommand{command, author, "added style " + name, true})
		}
		if err == nil && current.isPartial {
			s.updateView(func(next *view) { next.getStyle(name).isListed = true })
		}
		return err
	})
}

// writeDefinition changes the files for DefineStyle, and returns the earlier definitions that stay in force.
func (s *scanner) writeDefinition(listing *pairfiles.Listing, name string, paths []string) (pairfiles.Definitions, membership.Command, error) {
	sharing, definitions := s.config.Decisions.GetPolicy().Sharing, s.listDefinitions()
	isPrivate := func(styleName string) bool { return policy.IsPrivate(sharing, styleName) }
	taken, err := listing.DefineStyle(s.directory, name, paths, isPrivate)
	if err != nil {
		return nil, membership.Command{}, err
	}
	named := pairfiles.NewPathSet(pairfiles.MakePathsRelative(s.directory, paths))
	command := membership.Command{AddedStyle: name, TakenLines: taken, HeldPaths: map[string]string{}}
	if s.config.Decisions.GetPolicy().LacksRecords() {
		// Those records may have styles of this name, which partners tell from the new one only by its higher generation.
		command.MinGeneration = uint32(max(0, time.Now().Unix()))
	}
	for originName, lines := range taken {
		// A scan drops the lines that the new file lists. It would keep those below them in force.
		implied := pairfiles.NewPathSet(slices.DeleteFunc(slices.Clone(lines), named.HasPath))
		if definitions[originName] = slices.DeleteFunc(definitions[originName], implied.HasPath); len(definitions[originName]) == 0 {
			delete(definitions, originName)
		}
		if isPrivate(originName) { // The owner may not know that her directory has these photos, and may share the new style.
			for _, photoPath := range listing.ListNamedPhotos(implied) {
				command.HeldPaths[formatPath(photoPath)] = originName
			}
		}
	}
	return definitions, command, nil
}

// RemoveStyle reverts DefineStyle. The pairs return to the definition from which it took them, or else to the style in whose
// directories they are, and take its sharing. See selectReturnStyle for a definition that cannot take them back.
func (s *scanner) RemoveStyle(ctx context.Context, author, name string) error {
	return s.runCommand(ctx, func(current *Snapshot) error {
		definitions, files := s.listDefinitions(), current.listing.ListDefinitionFiles()
		lines := current.listing.AddCounterparts(pairfiles.NewPathSet(definitions[name]))
		taken := current.membership.ListTakenLines(name)
		command := membership.Command{RemovedStyle: name}
		var err error
		for _, originName := range slices.Sorted(maps.Keys(taken)) {
			returned := slices.DeleteFunc(taken[originName], func(line string) bool { return !lines.ContainsLine(line) })
			if len(returned) == 0 {
				continue
			}
			originName = s.selectReturnStyle(originName, current)
			// Lines without a file stay in force too.
			if files[originName] != nil || definitions[originName] == nil {
				err = errors.Join(err, pairfiles.WriteStyleDefinition(s.directory, originName, slices.Concat(files[originName], returned)))
			}
			definitions[originName] = slices.Concat(definitions[originName], returned)
		}
		if isFileMissing := definitions[name] != nil && files[name] == nil; err == nil && !isFileMissing {
			err = pairfiles.RemoveStyleDefinition(s.directory, name)
		}
		if err != nil {
			return err
		}
		delete(definitions, name)
		if current.isPartial {
			s.updateView(func(next *view) { next.getStyle(name).isListed = false })
		}
		return s.admitPairs(ctx, definitions, ownerCommand{command, author, "removed style " + name, true},
			"the style is removed, but its pairs are held back until you run `sketchmix studio style release`")
	})
}

// selectReturnStyle returns the style that receives the lines that were taken from originName. They must neither be dropped nor
// enter another style, because either can widen their sharing. So if that definition has ended or may be a replacement, or its
// name is invalid or in use, the result is an unused private name.
func (s *scanner) selectReturnStyle(originName string, current *Snapshot) string {
	definitions := s.listDefinitions()
	isUsed := func(name string) bool {
		return slices.ContainsFunc(current.listing.Styles, func(other *pairfiles.Style) bool { return pairfiles.IsSameStyleName(other.Name, name) })
	}
	if pairfiles.ValidateStyleName(originName) == nil && (definitions[originName] != nil || !isUsed(originName)) &&
		!current.membership.MayBeRenamed(originName) {
		return originName
	}
	for number := 1; ; number++ {
		name := fmt.Sprint(pairfiles.UnlistedStylePrefix, number)
		if !isUsed(name) && !current.membership.IsEmptied(name) && policy.IsPrivate(s.getView().getSharing(), name) {
			return name
		}
	}
}

// ReleasePairs lets the held or delayed pairs at or below paths join the styles in which they are, and take their sharing. paths are
// as in pairfiles.Listing.DefineStyle.
func (s *scanner) ReleasePairs(ctx context.Context, author string, paths []string) error {
	return s.runCommand(ctx, func(current *Snapshot) error {
		if current.isPartial {
			return fmt.Errorf("no pair is released, because %w; repeat the command later", errHashingIncomplete)
		}
		isUnused := map[string]bool{}
		for _, report := range current.reports {
			for index, verdict := range report.verdicts {
				if isReleasable(verdict) {
					isUnused[report.style.Pairs[index].Path] = true
				}
			}
		}
		paths := pairfiles.MakePathsRelative(s.directory, paths)
		set, isMatched := pairfiles.ResolvePaths(paths, maps.Keys(isUnused))
		if index := slices.Index(isMatched, false); index >= 0 {
			return fmt.Errorf("no pair at %q is held back; expected a photo or a directory of photos that "+
				"`sketchmix studio style list` names", paths[index])
		}
		maps.DeleteFunc(isUnused, func(photoPath string, _ bool) bool { return len(set.FindContaining(photoPath)) == 0 })
		command := ownerCommand{membership.Command{ReleasedPaths: isUnused}, author, "released " + formatPairCount(len(isUnused)), true}
		return s.admitPairs(ctx, s.listDefinitions(), command, "the pairs of a shared style are not released; repeat the command later")
	})
}

// SetHoldsAdditions changes whether every new drawing of a shared style needs a release.
func (s *scanner) SetHoldsAdditions(ctx context.Context, author string, isHeld bool) error {
	s.decisionMutex.Lock()
	defer s.decisionMutex.Unlock()
	record := policy.BuildHold(isHeld)
	if record.Author = author; isHeld {
		return s.config.Decisions.Restrict(record)
	}
	return s.config.Decisions.Widen(ctx, func(*policy.Policy) (*policypb.Record, error) { return record, nil })
}

// admitPairs is assignPairsLocked, and fails with consequence if an admission is not committed.
func (s *scanner) admitPairs(ctx context.Context, definitions pairfiles.Definitions, command ownerCommand, consequence string) error {
	snapshot, err := s.assignPairsLocked(ctx, definitions, command)
	if err != nil {
		return err
	}
	for _, report := range snapshot.reports {
		if report.admissionErr != nil && slices.ContainsFunc(report.verdicts, func(verdict membership.Verdict) bool { return verdict.IsCommanded }) {
			return fmt.Errorf("%s: %w", consequence, report.admissionErr)
		}
	}
	return nil
}

// runCommand calls command with the result of a new scan, so that the log knows every definition and pair that it affects.
func (s *scanner) runCommand(ctx context.Context, command func(current *Snapshot) error) error {
	if s.directory == "" {
		return apiv1.NewInvalidRequest("the studio's pairs are not in a directory")
	}
	s.decisionMutex.Lock()
	current, err := s.assignPairsLocked(ctx, s.listDefinitions(), ownerCommand{allowsPartialScan: true})
	if err == nil {
		err = command(current)
	}
	scanNumber := s.requireScan()
	s.decisionMutex.Unlock()
	if errors.Is(err, policy.ErrOffline) || errors.Is(err, decisions.ErrOutcomeUnknown) {
		return err
	} else if err != nil {
		return apiv1.NewInvalidRequest("%v", err)
	} else if current.isPartial {
		return nil
	}
	return s.waitForScan(ctx, scanNumber)
}
