package consent

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"unicode"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const (
	descriptionsFormatVersion = 2
	// maxDescriptionBytes is the coordinator's limit.
	maxDescriptionBytes = 1024
)

// descriptions holds the owner's texts for the catalogue. It is immutable. FormatVersion is 0 until it has been stored.
type descriptions struct {
	FormatVersion int               `json:"format_version"`
	Studio        string            `json:"studio"`
	Styles        map[string]string `json:"styles"`
}

func (r *Registry) getDescriptionsPath() string {
	return filepath.Join(pki.GetIdentityDirectory(r.config.Home), "descriptions.json")
}

func (r *Registry) loadDescriptions() error {
	var stored descriptions
	r.descriptions.Store(&stored)
	if err := jsonfile.ReadAndMigrateFile(r.getDescriptionsPath(), descriptionsFormatVersion, &stored); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// storeDescriptions requires mutex.
func (r *Registry) storeDescriptions(next descriptions) error {
	next.FormatVersion = descriptionsFormatVersion
	maps.DeleteFunc(next.Styles, func(_, text string) bool { return text == "" })
	err := jsonfile.WriteFile(r.getDescriptionsPath(), next)
	if err == nil {
		r.descriptions.Store(&next)
	}
	return err
}

// GetPolicy returns the owner's settings, with every field set.
func (r *Registry) GetPolicy() *apiv1.StudioPolicy {
	texts := r.descriptions.Load()
	return &apiv1.StudioPolicy{
		ForbidsUnsharedRequests: new(r.GetState().Sharing.GetForbidsPrivateRequests()),
		Description:             new(texts.Studio), StyleDescriptions: texts.Styles,
	}
}

// ValidateDescription returns the error with which UpdatePolicy refuses text, or nil.
func ValidateDescription(text string) error {
	if len(text) > maxDescriptionBytes || strings.ContainsFunc(text, unicode.IsControl) {
		return apiv1.NewInvalidRequest("description %.40q must be one line of at most %d bytes", text, maxDescriptionBytes)
	}
	return nil
}

// UpdatePolicy stores and enforces the fields that are set in change. If that includes ForbidsUnsharedRequests, it waits as
// Change.WaitForConfirmation does.
func (r *Registry) UpdatePolicy(ctx context.Context, change *apiv1.StudioPolicy) error {
	for _, text := range append(slices.Collect(maps.Values(change.GetStyleDescriptions())), change.GetDescription()) {
		if err := ValidateDescription(text); err != nil {
			return err
		}
	}
	if change.Description != nil || len(change.GetStyleDescriptions()) > 0 {
		if err := r.updateDescriptions(change); err != nil {
			return err
		}
	}
	if change.ForbidsUnsharedRequests == nil {
		return nil
	}
	opened, err := r.beginChange(func(sharing *apiv1.Sharing) error {
		sharing.ForbidsPrivateRequests = change.GetForbidsUnsharedRequests()
		return nil
	}, choices{Policy: !change.GetForbidsUnsharedRequests()})
	if err != nil {
		return err
	}
	defer opened.EndChange()
	_, err = opened.WaitForConfirmation(ctx)
	return err
}

func (r *Registry) updateDescriptions(change *apiv1.StudioPolicy) error {
	defer r.RequestPublication()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	merged := proto.CloneOf(r.GetPolicy())
	proto.Merge(merged, change)
	return r.storeDescriptions(descriptions{Studio: merged.GetDescription(), Styles: merged.GetStyleDescriptions()})
}

// adoptDescriptions takes the coordinator's texts if this home has never stored any, as after the loss of the previous home.
func (r *Registry) adoptDescriptions(ctx context.Context) error {
	if r.descriptions.Load().FormatVersion != 0 {
		return nil
	}
	catalog, err := r.config.Client.ListPartners(ctx)
	if err != nil {
		return err
	}
	published := catalog.GetProfile()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	adopted := descriptions{Studio: published.GetDescription(), Styles: map[string]string{}}
	for _, style := range published.GetStyles() {
		adopted.Styles[style.GetStyle()] = style.GetDescription()
	}
	if r.descriptions.Load().FormatVersion != 0 {
		return nil
	}
	return r.storeDescriptions(adopted)
}

// fillImageSizes gives each style of profile that has no image size its last known one. The files may be on a volume that is not
// mounted, and partners choose a mix's default model by that size.
func (r *Registry) fillImageSizes(ctx context.Context, profile *apiv1.StudioProfile) error {
	isUnmeasured := func(style *apiv1.StyleProfile) bool { return style.GetImageSize() == 0 }
	if !r.hasFetchedImageSizes && slices.ContainsFunc(profile.GetStyles(), isUnmeasured) {
		catalog, err := r.config.Client.ListPartners(ctx)
		if err != nil {
			return err
		}
		for _, style := range catalog.GetProfile().GetStyles() {
			r.imageSizes[style.GetStyle()] = cmp.Or(r.imageSizes[style.GetStyle()], style.GetImageSize())
		}
		r.hasFetchedImageSizes = true
	}
	for _, style := range profile.GetStyles() {
		style.ImageSize = cmp.Or(style.GetImageSize(), r.imageSizes[style.GetStyle()])
		r.imageSizes[style.GetStyle()] = style.GetImageSize()
	}
	return nil
}

// publishProfile sends the profile if it has changed. It omits private styles.
func (r *Registry) publishProfile(ctx context.Context) error {
	if r.published == nil {
		return nil
	}
	if err := r.adoptDescriptions(ctx); err != nil {
		return err
	}
	profile := r.config.BuildProfile()
	if profile == nil {
		return nil
	}
	if err := r.fillImageSizes(ctx, profile); err != nil {
		return err
	}
	sharing, texts := r.GetState().Sharing, r.descriptions.Load()
	profile.Description = texts.Studio
	profile.Styles = slices.DeleteFunc(profile.Styles, func(style *apiv1.StyleProfile) bool {
		return IsPrivate(sharing, style.GetStyle())
	})
	for _, style := range profile.GetStyles() {
		style.Description = texts.Styles[style.GetStyle()]
	}
	if proto.Equal(profile, r.published) {
		return nil
	}
	err := r.config.Client.SetProfile(ctx, profile)
	if err == nil || apiv1.FindRefusal(err) != nil {
		r.published = profile // A refused profile is sent again only in the next session.
	}
	return err
}
