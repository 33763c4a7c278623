package consent

// This file decides where the agent's consent may widen the coordinator's copy: only where the owner has chosen so.

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const (
	// PendingSharingFile exists in the identity directory while the coordinator may not have the owner's latest consent. It holds
	// the owner's choices since the last confirmation. A backup omits it, so that a restored agent cannot undo a withdrawal.
	PendingSharingFile = "sharing-pending"
	// choicesMarkerFile is empty, and exists together with the pending choices. A copy of it has another creation time. A backup omits
	// names that start with a dot.
	choicesMarkerFile = ".sharing-pending-marker"
	// choicesFormatVersion follows version 1, an empty file that stood for every part of the consent.
	choicesFormatVersion = 2
)

// choices names the parts of the consent that the owner has set since the coordinator last confirmed it.
type choices struct {
	FormatVersion int `json:"format_version"`
	// Lists holds the styles whose list of studios was set, and Approvals those whose need for approval was ended.
	Lists     []string `json:"lists,omitempty"`
	Approvals []string `json:"approvals,omitempty"`
	// Policy is set if forbids_private_requests was turned off.
	Policy bool `json:"policy,omitempty"`
	// ChosenLists holds the value of each of Lists, so that a choice does not apply to a consent that was put back from a copy.
	ChosenLists map[string]string `json:"chosen_lists,omitempty"`
	// DirectoryID is that of the identity directory in which the choices were made, or 0 if that is unknown.
	DirectoryID uint64 `json:"directory_id,omitempty"`
	// MarkerTime is the creation time of choicesMarkerFile in nanoseconds, or 0 if that is unknown.
	MarkerTime int64 `json:"marker_time,omitempty"`
}

func getMarkerPath(home string) string {
	return filepath.Join(pki.GetIdentityDirectory(home), choicesMarkerFile)
}

// createMarker returns the creation time of the marker. It keeps an existing one, to which the stored choices may refer, except
// at a withdrawal, which no copy of earlier choices may undo.
func createMarker(home string, isWithdrawal bool) (int64, error) {
	if creationTime, err := readCreationTime(getMarkerPath(home)); !isWithdrawal && !errors.Is(err, fs.ErrNotExist) {
		return creationTime, err
	}
	if err := atomicfile.WriteFile(getMarkerPath(home), nil); err != nil {
		return 0, err
	}
	return readCreationTime(getMarkerPath(home))
}

func getPendingSharingPath(home string) string {
	return filepath.Join(pki.GetIdentityDirectory(home), PendingSharingFile)
}

func readDirectoryID(home string) (uint64, error) {
	info, err := os.Stat(pki.GetIdentityDirectory(home))
	if err != nil {
		return 0, err
	}
	return getDirectoryID(info), nil
}

// readChoices returns the pending choices of home, whose consent is held. A damaged file counts as no choice, which shares less.
// So does a copied one, because the original home may have sent its choices and then withdrawn them.
func readChoices(home string, held *apiv1.Sharing) (stored choices, err error) {
	switch info, err := os.Stat(getPendingSharingPath(home)); {
	case errors.Is(err, fs.ErrNotExist):
		return stored, nil
	case err != nil:
		return stored, err
	case info.Size() == 0:
		return choices{Lists: ListStyleNames(held), Approvals: ListStyleNames(held), Policy: true}, nil
	}
	err = jsonfile.ReadFile(getPendingSharingPath(home), choicesFormatVersion, &stored)
	if _, isDamaged := errors.AsType[*json.SyntaxError](err); isDamaged || errors.Is(err, jsonfile.ErrChecksumMismatch) ||
		(errors.Is(err, jsonfile.ErrNewerFormat) && jsonfile.HasDamagedVersion(getPendingSharingPath(home), choicesFormatVersion)) {
		return choices{}, nil
	} else if err != nil || stored.DirectoryID == 0 {
		return stored, err
	}
	stored.Lists = slices.DeleteFunc(stored.Lists, func(style string) bool {
		chosen, isStored := stored.ChosenLists[style]
		return isStored && chosen != formatList(held, style)
	})
	if directoryID, err := readDirectoryID(home); directoryID != stored.DirectoryID {
		return choices{}, err
	}
	// A copy into the existing directory keeps its ID.
	markerTime, err := readCreationTime(getMarkerPath(home))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return choices{}, err
	}
	if stored.MarkerTime != 0 && markerTime != stored.MarkerTime {
		return choices{}, nil
	}
	return stored, nil
}

// formatList returns the same text for lists of a style that allow the same studios.
func formatList(sharing *apiv1.Sharing, style string) string {
	if sharing.FindStyle(style).GetIsSharedWithAll() {
		return "*"
	}
	return strings.Join(slices.Compact(slices.Sorted(slices.Values(sharing.FindStyle(style).GetStudios()))), ",")
}

// bindToSharing records the chosen values of sharing. It omits the settings that sharing restricts again, which need no choice.
func (c *choices) bindToSharing(sharing *apiv1.Sharing) {
	c.ChosenLists = map[string]string{}
	for _, style := range c.Lists {
		c.ChosenLists[style] = formatList(sharing, style)
	}
	c.Approvals = slices.DeleteFunc(c.Approvals, func(style string) bool { return sharing.FindStyle(style).GetRequiresApproval() })
	c.Policy = c.Policy && !sharing.GetForbidsPrivateRequests()
}

func removeChoices(home string) error {
	for _, path := range []string{getMarkerPath(home), getPendingSharingPath(home)} {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return atomicfile.SyncDirectory(pki.GetIdentityDirectory(home))
}

// findChoices returns the parts in which next allows something that previous does not.
func findChoices(previous, next *apiv1.Sharing) choices {
	found := choices{Policy: previous.GetForbidsPrivateRequests() && !next.GetForbidsPrivateRequests()}
	for _, style := range slices.Concat(ListStyleNames(previous), ListStyleNames(next)) {
		before, after := previous.FindStyle(style), next.FindStyle(style)
		isAdded := func(studio string) bool { return !before.IsSharedWith(studio) }
		if (after.GetIsSharedWithAll() && !before.GetIsSharedWithAll()) || slices.ContainsFunc(after.GetStudios(), isAdded) {
			found.Lists = append(found.Lists, style)
		}
		if before.GetRequiresApproval() && !after.GetRequiresApproval() {
			found.Approvals = append(found.Approvals, style)
		}
	}
	return found
}

func (c choices) isEmpty() bool { return len(c.Lists)+len(c.Approvals) == 0 && !c.Policy }

func (c choices) mergeChoices(other choices) choices {
	mergeNames := func(first, second []string) []string {
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
	}
	return choices{
		FormatVersion: choicesFormatVersion, Policy: c.Policy || other.Policy,
		Lists: mergeNames(c.Lists, other.Lists), Approvals: mergeNames(c.Approvals, other.Approvals),
	}
}

// mergeSharing returns held in the chosen parts, and elsewhere what both held and remote allow.
func (c choices) mergeSharing(held, remote *apiv1.Sharing) *apiv1.Sharing {
	merged := intersectSharing(held, remote)
	for _, style := range c.Lists {
		chosen := ExtractStyle(held, style)
		chosen.RequiresApproval = merged.FindStyle(style).GetRequiresApproval()
		ReplaceStyle(merged, style, chosen)
	}
	for _, style := range c.Approvals {
		chosen := ExtractStyle(merged, style)
		chosen.RequiresApproval = held.FindStyle(style).GetRequiresApproval()
		ReplaceStyle(merged, style, chosen)
	}
	if c.Policy {
		merged.ForbidsPrivateRequests = held.GetForbidsPrivateRequests()
	}
	return merged
}

// storeSharing stores sharing in home as pending, and adds to the pending choices. The choices are written last, so that after a
// crash they never apply to the previous consent.
func storeSharing(home string, credentials *pki.Credentials, sharing *apiv1.Sharing, added choices) error {
	stored, err := readChoices(home, credentials.GetProfile().Sharing)
	merged := stored.mergeChoices(added)
	merged.bindToSharing(sharing)
	if err == nil {
		merged.DirectoryID, err = readDirectoryID(home)
	}
	if err == nil {
		merged.MarkerTime, err = createMarker(home, !findChoices(sharing, credentials.GetProfile().Sharing).isEmpty())
	}
	if err == nil {
		err = credentials.UpdateProfile(func(profile *pki.Profile) { profile.Sharing = sharing })
	}
	if err != nil {
		return err
	}
	return jsonfile.WriteFile(getPendingSharingPath(home), merged)
}

// StoreSharing stores an owner's decision in home, for the agent to send to the coordinator.
func StoreSharing(home string, credentials *pki.Credentials, sharing *apiv1.Sharing) error {
	return storeSharing(home, credentials, sharing, findChoices(credentials.GetProfile().Sharing, sharing))
}

// HasPendingSharing reports whether the consent of home may have a change that the coordinator has not confirmed.
func HasPendingSharing(home string) bool {
	_, err := os.Stat(getPendingSharingPath(home))
	return !errors.Is(err, fs.ErrNotExist)
}

// BuildWithdrawnSharing returns the most restrictive consent for the styles of sharing. It replaces a lost consent with a pending
// change, which may have been any restriction.
func BuildWithdrawnSharing(sharing *apiv1.Sharing) *apiv1.Sharing {
	withdrawn := &apiv1.Sharing{ForbidsPrivateRequests: true}
	for _, style := range ListStyleNames(sharing) {
		ReplaceStyle(withdrawn, style, &apiv1.Sharing{RequiresApproval: true})
	}
	return withdrawn
}

// MergeEnrolledSharing returns the consent of a home that has enrolled a new key. held is nil if home has no readable profile.
// enrolled is the coordinator's answer, whose list for the default style the owner has just stated. Only the choices that
// AdoptEnrollment has left pending widen anything else.
func MergeEnrolledSharing(home string, held, enrolled *apiv1.Sharing) (*apiv1.Sharing, error) {
	if held == nil {
		if !HasPendingSharing(home) {
			return enrolled, nil
		}
		held = BuildWithdrawnSharing(enrolled)
	}
	pending, err := readChoices(home, held)
	if err != nil {
		return nil, err
	}
	merged := pending.mergeSharing(held, enrolled)
	merged.IsSharedWithAll, merged.Studios = enrolled.GetIsSharedWithAll(), enrolled.GetStudios()
	merged.RequiresApproval = merged.GetRequiresApproval() || enrolled.GetRequiresApproval()
	return merged, nil
}

// RestrictSharing narrows the consent of a home that has enrolled a new key to what the consent of its backup also allows. The
// default style's list, which the owner stated at the enrollment, and the pending choices stay.
func RestrictSharing(home string, credentials *pki.Credentials, archived *apiv1.Sharing) error {
	held := credentials.GetProfile().Sharing
	pending, err := readChoices(home, held)
	if err != nil {
		return err
	}
	if merged := pending.mergeChoices(choices{Lists: []string{""}}).mergeSharing(held, archived); !isEquivalent(merged, held) {
		return storeSharing(home, credentials, merged, choices{})
	}
	return nil
}

// RestrictAllSharing narrows every part of the consent of a home to what the consent of a backup, which may be later, also allows.
func RestrictAllSharing(home string, credentials *pki.Credentials, archived *apiv1.Sharing) error {
	held := credentials.GetProfile().Sharing
	if merged := intersectSharing(held, archived); !isEquivalent(merged, held) {
		return storeSharing(home, credentials, merged, choices{})
	}
	return nil
}

// isEquivalent reports whether two consents allow the same.
func isEquivalent(first, second *apiv1.Sharing) bool {
	return proto.Equal(intersectSharing(first, first), intersectSharing(second, second))
}
