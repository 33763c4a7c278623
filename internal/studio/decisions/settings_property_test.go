package decisions

// This file adds named styles and the studio-wide settings to the simulation. Its oracle sees only the owner's commands, the IDs of the
// records that they add, and the coordinator's commit point. It only reads the results of package policy.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"pgregory.net/rapid"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

const holdSubject, offlinePrefix = "hold", "offline "

var (
	namedStyles = []string{"coats", "flats"}
	// longList takes more than half of the bytes that the coordinator stores for all styles. Only the fake accepts such long IDs.
	longList = func() (studios []string) {
		for index := range 7 {
			studios = append(studios, fmt.Sprintf("%010000d", index))
		}
		return append(studios, "a")
	}()
)

// settingsOracle has the subjects holdSubject, "STYLE/PARTNER", and offlinePrefix with a named style or, for later styles, none.
type settingsOracle struct {
	// restrictions holds those that no later command has overridden.
	restrictions []*withdrawal
	// grants holds the "STYLE/PARTNER" of each confirmed widening that no restriction can follow without a further command.
	grants map[string]bool
	// restrictionIDs holds every restriction of the consent that any home has decided.
	restrictionIDs map[uint64]bool
	// adoptedIDs holds the narrowings that homes have taken from the coordinator. One counts as a decision only after a rollback, which
	// may have lost the original.
	adoptedIDs []uint64
	generation uint32
}

// findAddedID returns the ID of a record of the owner that home has gained since before, or 0.
func findAddedID(home *Log, before map[uint64]*policypb.Record, kind policypb.Kind) uint64 {
	for id, record := range home.GetPolicy().Records {
		if before[id] == nil && record.GetAuthor() != "" && record.GetKind() == kind {
			return id
		}
	}
	return 0
}

func (o *settingsOracle) addRestriction(subject string, recordID uint64) {
	o.restrictions = append(o.restrictions, &withdrawal{subject: subject, recordID: recordID, namesStyle: true})
	delete(o.grants, subject)
}

func (o *settingsOracle) endRestrictions(isEnded func(*withdrawal) bool) {
	o.restrictions = slices.DeleteFunc(o.restrictions, isEnded)
}

func (o *settingsOracle) rollBack(point *apiv1.CommitPoint) {
	clear(o.grants)
	for _, id := range o.adoptedIDs {
		o.restrictionIDs[id] = true
	}
	for _, earlier := range o.restrictions {
		earlier.isConfirmed = earlier.isConfirmed && slices.Contains(point.GetLog().GetIds(), earlier.recordID)
	}
}

// recordOfflineUse follows a decision on a named style, or on all styles if style is empty.
func (o *settingsOracle) recordOfflineUse(home *Log, before map[uint64]*policypb.Record, style string, isAllowed bool) {
	if id := findAddedID(home, before, policypb.Kind_KIND_RESTRICTION); !isAllowed && style != "" {
		o.addRestriction(offlinePrefix+style, id)
	} else if !isAllowed {
		for _, name := range append([]string{""}, namedStyles...) {
			o.restrictions = append(o.restrictions, &withdrawal{subject: offlinePrefix + name, recordID: id})
		}
	} else if findAddedID(home, before, policypb.Kind_KIND_WIDENING) != 0 {
		o.endRestrictions(func(earlier *withdrawal) bool {
			if style != "" {
				return earlier.subject == offlinePrefix+style
			}
			return strings.HasPrefix(earlier.subject, offlinePrefix) && !earlier.namesStyle
		})
	}
}

func (s *simulation) shareNamedStyle(t *rapid.T) {
	home, style := *s.drawHome(t), rapid.SampledFrom(namedStyles).Draw(t, "style")
	stated := []*apiv1.Sharing{{}, {Studios: partners[:1]}, {IsSharedWithAll: true}, {IsSharedWithAll: true}, {Studios: longList}}[rapid.IntRange(0, 4).Draw(t, "list")]
	s.setNamedSharing(home, style, stated)
}

// narrowToLongLists exceeds the coordinator's limit, if the widenings succeed.
func (s *simulation) narrowToLongLists(t *rapid.T) {
	home := *s.drawHome(t)
	for _, stated := range []*apiv1.Sharing{{IsSharedWithAll: true}, {Studios: longList}} {
		for _, style := range namedStyles {
			s.setNamedSharing(home, style, stated)
			s.checkSettings(t)
		}
	}
}

// widenAfterAdoption has the second home read a narrowing without reporting, and report after the first one has widened again.
func (s *simulation) widenAfterAdoption(t *rapid.T) {
	style := rapid.SampledFrom(namedStyles).Draw(t, "style")
	s.setNamedSharing(s.homes[0], style, sharedWithAll)
	s.homes[1] = s.coordinator.openLog(append(s.homes[1].copyRecords(), s.homes[0].copyRecords()...))
	s.setNamedSharing(s.homes[0], style, &apiv1.Sharing{})
	_, _ = s.homes[0].connectSession(), s.homes[1].readPoint(context.Background())
	s.checkSettings(t)
	s.setNamedSharing(s.homes[0], style, sharedWithAll)
	_ = s.homes[1].connectSession()
}

func (s *simulation) setNamedSharing(home *Log, style string, stated *apiv1.Sharing) {
	oracle, before := &s.settings, home.GetPolicy().Records
	err := home.SetSharing(context.Background(), SharingCommand{Author: "owner", Style: style, Sharing: stated})
	wideningID := findAddedID(home, before, policypb.Kind_KIND_WIDENING)
	isLong := len(stated.GetStudios()) == len(longList)
	if isLong { // Any style with the long list may become private instead.
		maps.DeleteFunc(oracle.grants, func(subject string, _ bool) bool { return strings.HasPrefix(subject, style) })
	}
	committedIDs := s.coordinator.point.GetLog().GetIds()
	isLast := s.coordinator.listsAllIDs && !slices.ContainsFunc(slices.Collect(maps.Keys(oracle.restrictionIDs)), func(id uint64) bool {
		return !slices.Contains(committedIDs, id)
	})
	for _, partner := range partners {
		switch subject := style + "/" + partner; {
		case !stated.GetIsSharedWithAll() && !slices.Contains(stated.GetStudios(), partner):
			oracle.addRestriction(subject, findAddedID(home, before, policypb.Kind_KIND_RESTRICTION))
		case wideningID != 0:
			oracle.endRestrictions(func(earlier *withdrawal) bool { return earlier.subject == subject })
			if err == nil && isLast && !isLong {
				oracle.grants[subject] = true
			}
		}
	}
}

// replaceNamedStyle stores what a scan does when a style has none of its earlier pairs.
func (s *simulation) replaceNamedStyle(t *rapid.T) {
	home, style := *s.drawHome(t), rapid.SampledFrom(namedStyles).Draw(t, "style")
	s.settings.generation++
	record := &policypb.Record{
		Sharing:    []*apiv1.StyleSharing{{Style: style, Sharing: &apiv1.Sharing{}}},
		Membership: &membershippb.Change{Styles: []*membershippb.Style{{Name: style, Generation: s.settings.generation}}},
	}
	requireNoError(home.Restrict(record))
	for _, partner := range partners {
		s.settings.addRestriction(style+"/"+partner, record.GetId())
	}
	if current := home.GetPolicy(); current.GetOfflineUse(style) == apiv1.OfflineUse_OFFLINE_USE_ALLOWED && !*current.GetDefaultOfflineUse() {
		t.Fatalf("the new style %s has inherited the offline use of its predecessor", style)
	}
}

func (s *simulation) setNamedOfflineUse(t *rapid.T) {
	home, style, isAllowed := *s.drawHome(t), rapid.SampledFrom(namedStyles).Draw(t, "style"), rapid.Bool().Draw(t, "isAllowed")
	before := home.GetPolicy().Records
	_ = home.SetOfflineUse(context.Background(), "owner", &style, isAllowed)
	s.settings.recordOfflineUse(home, before, style, isAllowed)
}

func (s *simulation) setHoldsAdditions(t *rapid.T) {
	home, isHeld := *s.drawHome(t), rapid.Bool().Draw(t, "isHeld")
	record := &policypb.Record{Author: "owner", Membership: &membershippb.Change{HoldsAdditions: &isHeld}}
	if isHeld {
		requireNoError(home.Restrict(record))
		s.settings.addRestriction(holdSubject, record.GetId())
		return
	}
	_ = home.Widen(context.Background(), func(*policy.Policy) (*policypb.Record, error) { return record, nil })
	if hasRecord(home, record.GetId()) {
		s.settings.endRestrictions(func(earlier *withdrawal) bool { return earlier.subject == holdSubject })
	}
}

// pauseAndResume requires that a confirmed pause ends the standing deposits.
func (s *simulation) pauseAndResume(t *rapid.T) {
	home := *s.drawHome(t)
	requireNoError(home.Restrict(home.GetPolicy().BuildPause()))
	if home.Synchronize(context.Background()) == nil && len(s.coordinator.deposits) > 0 {
		t.Fatalf("the coordinator keeps the deposits %v after a confirmed pause", s.coordinator.deposits)
	}
	requireNoError(home.Restrict(home.GetPolicy().BuildResume()))
}

func isRestricted(current *policy.Policy, subject string) bool {
	if style, isOffline := strings.CutPrefix(subject, offlinePrefix); isOffline {
		if style == "" {
			style = "later"
		}
		return current.GetOfflineUse(style) == apiv1.OfflineUse_OFFLINE_USE_FORBIDDEN
	} else if subject == holdSubject {
		return current.Membership.HoldsAdditions()
	}
	return !isShared(current.Sharing, subject)
}

func isShared(sharing *apiv1.Sharing, subject string) bool {
	style, partner, _ := strings.Cut(subject, "/")
	return slices.ContainsFunc(sharing.GetStyles(), func(named *apiv1.StyleSharing) bool {
		return named.GetStyle() == style && (named.GetSharing().GetIsSharedWithAll() || slices.Contains(named.GetSharing().GetStudios(), partner))
	})
}

func (s *simulation) checkSettings(t *rapid.T) {
	point, oracle := s.coordinator.point, &s.settings
	for _, restriction := range oracle.restrictions {
		restriction.isConfirmed = restriction.isConfirmed || slices.Contains(point.GetLog().GetIds(), restriction.recordID)
		if restriction.isConfirmed && isShared(point.GetSharing(), restriction.subject) {
			t.Fatalf("the coordinator shares %s after its confirmed withdrawal", restriction.subject)
		}
	}
	for index, home := range s.homes {
		current := home.GetPolicy()
		for id, record := range current.Records {
			if record.GetKind() != policypb.Kind_KIND_RESTRICTION || len(record.GetSharing()) == 0 {
				continue
			} else if !strings.HasPrefix(record.GetSummary(), "adopted") {
				oracle.restrictionIDs[id] = true
			} else if !slices.Contains(oracle.adoptedIDs, id) {
				oracle.adoptedIDs = append(oracle.adoptedIDs, id)
			}
		}
		for _, restriction := range oracle.restrictions {
			isKnown := hasRecord(home, restriction.recordID) || (restriction.isConfirmed && current.IsSynchronized && current.Point.GetToken() == point.GetToken())
			if isKnown && !isRestricted(current, restriction.subject) {
				t.Fatalf("home %d does not enforce the restriction %q", index, restriction.subject)
			}
		}
	}
	for subject := range oracle.grants {
		if !isShared(point.GetSharing(), subject) {
			t.Fatalf("the coordinator no longer shares %s, which no owner has withdrawn", subject)
		}
	}
}
