package state

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"unicode"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const (
	maxDescriptionBytes      = 1024
	maxPrivateImageSizeCount = 16
)

func checkLength(name string, lengthBytes, maxBytes int) error {
	if lengthBytes > maxBytes {
		return apiv1.NewInvalidRequest("%s has %d bytes and must have at most %d", name, lengthBytes, maxBytes)
	}
	return nil
}

// sanitizeText replaces the control characters of a text that other studios will display.
func sanitizeText(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) {
			return ' '
		}
		return character
	}, text)
}

func (t *transaction) setProfile(owner *studio, received *apiv1.StudioProfile) error {
	if !t.HasLevel5() { // A node of an earlier release does not count these fields toward the limit.
		received = received.CloneVT()
		received.PrivateImageSizes, received.HeadKeyEndorsements = nil, nil
		for _, style := range received.GetStyles() {
			style.ConfirmsRefreshes, style.Generation, style.HasUnimportedPairs = false, 0, false
		}
	}
	profile := &apiv1.StudioProfile{Description: sanitizeText(received.GetDescription()), HeadKey: received.GetHeadKey()}
	err := cmp.Or(checkLength("the profile", received.SizeVT(), apiv1.MaxProfileBytes),
		checkLength("description", len(profile.Description), maxDescriptionBytes),
		checkLength("head_key", len(profile.HeadKey), maxHeadKeyBytes))
	if sizes := received.GetPrivateImageSizes(); t.HasLevel5() {
		profile.PrivateImageSizes = sizes[:min(len(sizes), maxPrivateImageSizeCount)]
	}
	if err == nil {
		profile.HeadKeyEndorsements, err = copyEndorsements(received)
	}
	for _, name := range received.GetModels() {
		profile.Models = append(profile.Models, sanitizeText(name))
	}
	for _, style := range received.GetStyles() {
		if err = cmp.Or(err, checkLength("a style's description", len(style.Description), maxDescriptionBytes)); style.Style != "" {
			err = cmp.Or(err, apiv1.CheckStyleName(style.Style))
		}
		stored := &apiv1.StyleProfile{
			Style: style.Style, Description: sanitizeText(style.Description), Revision: style.Revision, ImageSize: style.ImageSize,
		}
		if t.HasLevel3() {
			stored.UndersizedRevision = style.UndersizedRevision
		}
		if t.HasLevel4() {
			stored.State = style.State
		}
		if t.HasLevel5() {
			stored.ConfirmsRefreshes, stored.Generation, stored.HasUnimportedPairs = style.ConfirmsRefreshes, style.Generation, style.HasUnimportedPairs
		}
		profile.Styles = append(profile.Styles, stored)
	}
	if err != nil {
		return err
	}
	profileKey := newKey(profilePrefix).addName(owner.Studio.Id)
	if t.HasLevel4() && hasOnlyHeadKey(profile) {
		stored, err := readRecord[apiv1.StudioProfile](t.batch, profileKey)
		if t.recordError(err); stored != nil {
			if !bytes.Equal(stored.HeadKey, profile.HeadKey) {
				stored.HeadKeyEndorsements = nil
			}
			stored.HeadKey, profile = profile.HeadKey, stored
		}
	}
	if profile.SizeVT() == 0 {
		t.batch.Delete(profileKey)
	} else {
		t.writeRecord(profileKey, profile)
	}
	owner.styleProfiles = nil
	t.rekeyedStudios = append(t.rekeyedStudios, owner.Studio.Id) // Its head_key may have changed.
	t.advanceDepositMixes(owner)
	return nil
}

func (t *transaction) deleteHeadKey(owner *studio) {
	profileKey := newKey(profilePrefix).addName(owner.Studio.Id)
	profile, err := readRecord[apiv1.StudioProfile](t.batch, profileKey)
	if t.recordError(err); hasOnlyHeadKey(profile) {
		t.batch.Delete(profileKey)
	} else if len(profile.GetHeadKey()) > 0 {
		profile.HeadKey, profile.HeadKeyEndorsements = nil, nil
		t.writeRecord(profileKey, profile)
	}
}

func hasOnlyHeadKey(profile *apiv1.StudioProfile) bool {
	return len(profile.GetHeadKey()) > 0 && proto.Equal(profile, &apiv1.StudioProfile{HeadKey: profile.HeadKey})
}

// readStyleProfile returns nil for a style that its studio has not published. The result has no description, and must not be modified.
func (t *transaction) readStyleProfile(share *apiv1.Share) *apiv1.StyleProfile {
	owner := t.studios[share.Studio]
	if owner == nil {
		return nil
	}
	if owner.styleProfiles == nil {
		profile, err := readRecord[apiv1.StudioProfile](t.batch, newKey(profilePrefix).addName(share.Studio))
		t.recordError(err)
		owner.styleProfiles = map[string]*apiv1.StyleProfile{}
		for _, style := range slices.Backward(profile.GetStyles()) {
			style.Description, owner.styleProfiles[style.Style] = "", style
		}
	}
	return owner.styleProfiles[share.Style]
}

// markProfileRestored records that the studio may have published other revisions after the backup. A studio that has never joined
// has published none.
func (t *transaction) markProfileRestored(latest *apiv1.Studio) error {
	profileKey := newKey(profilePrefix).addName(latest.Id)
	profile, err := readRecord[apiv1.StudioProfile](t.batch, profileKey)
	if err != nil || (profile == nil && len(latest.KeyFingerprint) == 0 && latest.SharingRevision == 0) {
		return err
	}
	profile = cmp.Or(profile, new(apiv1.StudioProfile))
	profile.PredatesRestore = true
	t.writeRecord(profileKey, profile)
	return nil
}

func listSharedStyles(profile *apiv1.StudioProfile, sharing *apiv1.Sharing, viewer string) (shared []*apiv1.StyleProfile) {
	described := map[string]*apiv1.StyleProfile{}
	for _, style := range slices.Backward(profile.Styles) {
		described[style.Style] = style
	}
	for _, named := range append([]*apiv1.StyleSharing{{Sharing: sharing}}, sharing.GetStyles()...) {
		if !named.Sharing.IsSharedWith(viewer) {
			continue
		}
		style := cmp.Or(described[named.Style], &apiv1.StyleProfile{Style: named.Style})
		style.RequiresApproval, style.Terms = named.Sharing.RequiresApproval, named.Sharing.Terms
		shared = append(shared, style)
	}
	return shared
}
