// Package membership decides to which styles a studio's sketches belong. A style uses a pair only if its path proposes it and
// the decision log assigns it, so no change of files or definitions gives a sketch an additional recipient.
//
// The package has no I/O and no clock. A Builder folds the log's records into a State, and Decide compares a State with a scan
// and returns the next records.
package membership

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/dataset/resemblance"
	pb "github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
)

const (
	statusWaiting  = pb.Status_STATUS_WAITING
	statusAssigned = pb.Status_STATUS_ASSIGNED
	statusHeld     = pb.Status_STATUS_HELD
)

// sketchKey holds the bytes of pb.Assignment.Sketch.
type sketchKey string

func (k sketchKey) isDigest() bool { return len(k) == sha256.Size }

// EncodeContentID returns the pb.Assignment.Sketch of a pair whose sketch has not been decoded.
func EncodeContentID(contentID uint64) []byte {
	return binary.LittleEndian.AppendUint64(nil, contentID)
}

// FormatStyleID returns the permanent ID of a style. It is deterministic, so that copies of a home agree on it.
func FormatStyleID(style *pb.Style) string {
	return style.GetName() + "#" + strconv.Itoa(int(style.GetGeneration()))
}

// State is the immutable result of a sequence of changes. The zero value is empty.
type State struct {
	stylesByID map[string]*pb.Style
	// stylesByName holds the highest generation of each name.
	stylesByName map[string]*pb.Style
	// assignments holds at most one per style, in the order in which the sketch last entered the styles.
	assignments    map[sketchKey][]*pb.Assignment
	signatures     map[sketchKey]*resemblance.Signature
	holdsAdditions bool
	// digests and itemsInUse cache the results of ComputeDigest and ListItemsInUse by style name.
	digests, itemsInUse sync.Map
	// keysByStyleID is nil until listKeys builds it, and after a Builder has changed an assignment.
	keysByStyleID atomic.Pointer[map[string][]sketchKey]
}

// HoldsAdditions reports whether every new drawing of a shared style needs a release.
func (s *State) HoldsAdditions() bool { return s.holdsAdditions }

// GetStyleName returns the name of a style, and whether it is the present one of that name.
func (s *State) GetStyleName(styleID string) (name string, isLive bool) {
	return s.stylesByID[styleID].GetName(), s.findLiveStyle(styleID) != nil
}

// CountStyles returns the number of styles that have had the name, including a present one.
func (s *State) CountStyles(name string) uint32 {
	if style := s.stylesByName[name]; style != nil {
		return style.GetGeneration() + 1
	}
	return 0
}

// findLiveStyle returns nil if the style has ended, or a later one has its name.
func (s *State) findLiveStyle(styleID string) *pb.Style {
	if style := s.stylesByID[styleID]; !style.GetIsEnded() && s.stylesByName[style.GetName()] == style {
		return style
	}
	return nil
}

// findStyleID returns the ID of the live style with the name, or "".
func (s *State) findStyleID(name string) string {
	if style := s.stylesByName[name]; style != nil && !style.GetIsEnded() {
		return FormatStyleID(style)
	}
	return ""
}

func (s *State) findAssignment(key sketchKey, styleID string) *pb.Assignment {
	for _, assignment := range s.assignments[key] {
		if assignment.GetStyleId() == styleID {
			return assignment
		}
	}
	return nil
}

// isInUse reports whether the style of assignment, which may be nil, may use the sketch.
func isInUse(assignment *pb.Assignment) bool {
	return assignment.GetStatus() == statusAssigned && !assignment.GetIsAbsent()
}

// hasEntered reports whether assignment, which may be nil, is assigned or would be if its sketch had been decoded.
func hasEntered(assignment *pb.Assignment) bool {
	return assignment.GetStatus() == statusAssigned || assignment.GetIsDeferred()
}

// listKeys returns the sketches that have an assignment to the style, in any order. The caller must not modify the result.
func (s *State) listKeys(styleID string) []sketchKey {
	if cached := s.keysByStyleID.Load(); cached != nil {
		return (*cached)[styleID]
	}
	keysByStyleID := map[string][]sketchKey{}
	for key, assignments := range s.assignments {
		for _, assignment := range assignments {
			keysByStyleID[assignment.GetStyleId()] = append(keysByStyleID[assignment.GetStyleId()], key)
		}
	}
	s.keysByStyleID.Store(&keysByStyleID)
	return keysByStyleID[styleID]
}

func (s *State) listKeysInUse(styleName string) (keys []sketchKey) {
	styleID := s.findStyleID(styleName)
	for _, key := range s.listKeys(styleID) {
		if isInUse(s.findAssignment(key, styleID)) {
			keys = append(keys, key)
		}
	}
	return keys
}

// IsEmptied reports whether a scan has found a style of this name, and the latest one has found no pair of it.
func (s *State) IsEmptied(styleName string) bool {
	styleID := s.findStyleID(styleName)
	for _, key := range s.listKeys(styleID) {
		if !s.findAssignment(key, styleID).GetIsAbsent() {
			return false
		}
	}
	return s.stylesByName[styleName] != nil
}

// ComputeDigest returns a hash of the sketches that a style may use, and of their photos.
func (s *State) ComputeDigest(styleName string) [sha256.Size]byte {
	if cached, isCached := s.digests.Load(styleName); isCached {
		digest, _ := cached.([sha256.Size]byte)
		return digest
	}
	var encoded []byte
	styleID := s.findStyleID(styleName)
	for _, key := range slices.Sorted(slices.Values(s.listKeysInUse(styleName))) {
		var photoDigests []string
		for _, location := range s.findAssignment(key, styleID).GetLocations() {
			photoDigests = append(photoDigests, string(location.GetPhotoDigest()))
		}
		for _, image := range append(slices.Compact(slices.Sorted(slices.Values(photoDigests))), string(key), "") {
			encoded = append(append(encoded, byte(len(image))), image...)
		}
	}
	digest := sha256.Sum256(encoded)
	s.digests.Store(styleName, digest)
	return digest
}

// CountUnmovedSketches returns the number of a style's sketches, present or deleted, that have entered no other style since.
// It counts only those that have appeared or disappeared after startTimeNs.
func (s *State) CountUnmovedSketches(styleName string, startTimeNs int64) (count int) {
	styleID := s.findStyleID(styleName)
	for _, assignments := range s.assignments {
		if last := assignments[len(assignments)-1]; last.GetStyleId() == styleID && last.GetStatus() != statusHeld &&
			last.GetChangeTimeNs() >= startTimeNs {
			count++
		}
	}
	return count
}

// ListDefinitions returns the lines of the live definitions by style name.
func (s *State) ListDefinitions() map[string][]string {
	definitions := map[string][]string{}
	for name, style := range s.stylesByName {
		if len(style.GetLines()) > 0 && !style.GetIsEnded() {
			definitions[name] = ConvertLines[string](style.GetLines())
		}
	}
	return definitions
}

// MayBeRenamed reports whether another definition has a line or a sketch of a style, and took no line by a command. It may be that
// style's file under a new name, and the file of the old name its replacement.
func (s *State) MayBeRenamed(styleName string) bool {
	originID := s.findStyleID(styleName)
	isOriginLine := func(line []byte) bool {
		return slices.ContainsFunc(s.findLiveStyle(originID).GetLines(), func(other []byte) bool { return bytes.Equal(line, other) })
	}
	wasInOrigin := func(key sketchKey) bool { return s.findAssignment(key, originID).GetIsAbsent() }
	for name, style := range s.stylesByName {
		if name != styleName && len(style.GetLines()) > 0 && style.GetTakenLines() == nil &&
			(slices.ContainsFunc(style.GetLines(), isOriginLine) || slices.ContainsFunc(s.listKeysInUse(name), wasInOrigin)) {
			return true
		}
	}
	return false
}

// ListTakenLines returns the lines that a style took, by the name of their definition. The name is "" if that has ended.
func (s *State) ListTakenLines(styleName string) map[string][]string {
	lines := map[string][]string{}
	for _, taken := range s.stylesByName[styleName].GetTakenLines() {
		name := s.findLiveStyle(taken.GetStyleId()).GetName()
		lines[name] = append(lines[name], ConvertLines[string](taken.GetLines())...)
	}
	return lines
}

// ConvertLines converts between a definition's lines and their stored form, which is bytes because a path need not be UTF-8.
func ConvertLines[To, From string | []byte](lines []From) (converted []To) {
	for _, line := range lines {
		converted = append(converted, To(line))
	}
	return converted
}

// Builder folds changes into a State.
type Builder struct {
	state State
	// KeepsHolds makes Apply ignore the end of a hold also in a private style. It is for a change that no command of the owner has made,
	// whose author may have lacked the hold.
	KeepsHolds bool
}

// NewBuilder continues previous, which may be nil.
func NewBuilder(previous *State) *Builder {
	previous = cmp.Or(previous, &State{})
	return &Builder{state: State{
		stylesByID: cloneMap(previous.stylesByID), stylesByName: cloneMap(previous.stylesByName), assignments: cloneMap(previous.assignments),
		signatures: cloneMap(previous.signatures), holdsAdditions: previous.holdsAdditions,
	}}
}

// cloneMap never returns nil.
func cloneMap[K comparable, V any](source map[K]V) map[K]V {
	if source == nil {
		return map[K]V{}
	}
	return maps.Clone(source)
}

// Build returns the state. The builder must not be used afterwards.
func (b *Builder) Build() *State { return &b.state }

// Apply adds a change, which it retains. isShared reports the consent at the change's position in the log. Unless isWidening is
// set, the change neither admits a sketch to a shared style nor ends a hold there, even if its author took that style for private.
func (b *Builder) Apply(change *pb.Change, isWidening bool, isShared func(styleName string) bool) {
	if change != nil && change.HoldsAdditions != nil && (isWidening || change.GetHoldsAdditions()) {
		b.state.holdsAdditions = change.GetHoldsAdditions()
	}
	for _, style := range change.GetStyles() {
		b.putStyle(style)
	}
	for _, sketch := range change.GetSketches() {
		b.putSketch(sketch)
	}
	for _, next := range change.GetAssignments() {
		previous := b.state.findAssignment(sketchKey(next.GetSketch()), next.GetStyleId())
		if style := b.state.findLiveStyle(next.GetStyleId()); !isWidening && style != nil &&
			(isShared(style.GetName()) || (b.KeepsHolds && previous.GetStatus() == statusHeld)) {
			next = limitToRestriction(previous, next)
		}
		b.putAssignment(next)
	}
}

// limitToRestriction returns the part of next that a restriction may change in a shared style. previous may be nil.
func limitToRestriction(previous, next *pb.Assignment) *pb.Assignment {
	switch {
	case next.GetStatus() == statusHeld || (next.GetStatus() == pb.Status_STATUS_UNSPECIFIED && previous.GetStatus() != statusAssigned):
		return next
	case previous == nil:
		next = proto.CloneOf(next)
		next.Status = statusWaiting
		return next
	case next.GetStatus() != previous.GetStatus() || (isInUse(next) && (!isInUse(previous) || addsPhoto(previous, next))):
		return previous
	}
	return next
}

func (b *Builder) putStyle(style *pb.Style) {
	styleID := FormatStyleID(style)
	if b.state.stylesByID[styleID].GetIsEnded() {
		return
	}
	b.state.stylesByID[styleID] = style
	if style.GetGeneration() >= b.state.stylesByName[style.GetName()].GetGeneration() {
		b.state.stylesByName[style.GetName()] = style
	}
}

func (b *Builder) putSketch(sketch *pb.Sketch) {
	key := sketchKey(sketch.GetDigest())
	if signature := resemblance.DecodeSignature(sketch.GetSignature()); signature != nil {
		b.state.signatures[key] = signature
	}
	for _, contentID := range sketch.GetContentIds() {
		contentKey := sketchKey(EncodeContentID(contentID))
		for _, assignment := range b.state.assignments[contentKey] {
			existing := b.state.findAssignment(key, assignment.GetStyleId())
			if isInUse(assignment) && isInUse(existing) { // Two pairs have the sketch.
				existing = proto.CloneOf(existing)
				existing.Locations = append(existing.Locations, assignment.GetLocations()...)
				b.putAssignment(existing)
			} else if assignment.GetStatus() > existing.GetStatus() || (assignment.GetStatus() == existing.GetStatus() && existing.GetIsAbsent()) {
				assignment = proto.CloneOf(assignment)
				assignment.Sketch = sketch.GetDigest()
				b.putAssignment(assignment)
			}
		}
		delete(b.state.assignments, contentKey)
		b.state.keysByStyleID.Store(nil)
	}
}

func (b *Builder) putAssignment(next *pb.Assignment) {
	key := sketchKey(next.GetSketch())
	assignments, previous := slices.Clone(b.state.assignments[key]), b.state.findAssignment(key, next.GetStyleId())
	if previous != nil && previous.GetStatus() == next.GetStatus() && (next.GetIsAbsent() || !previous.GetIsAbsent()) {
		assignments[slices.Index(assignments, previous)] = next
	} else {
		assignments = slices.DeleteFunc(append(assignments, next), func(assignment *pb.Assignment) bool {
			return assignment == previous || assignment.GetStatus() == pb.Status_STATUS_UNSPECIFIED
		})
	}
	if b.state.assignments[key] = assignments; len(assignments) == 0 {
		delete(b.state.assignments, key)
	}
	b.state.keysByStyleID.Store(nil)
}

// ListContentIDsInUse returns the set of the pairs that a style may use.
func (s *State) ListContentIDsInUse(styleName string) map[uint64]bool {
	contentIDs, styleID := map[uint64]bool{}, s.findStyleID(styleName)
	for _, key := range s.listKeysInUse(styleName) {
		for _, location := range s.findAssignment(key, styleID).GetLocations() {
			contentIDs[location.GetContentId()] = true
		}
	}
	return contentIDs
}
