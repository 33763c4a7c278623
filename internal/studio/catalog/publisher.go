// Package catalog publishes the studio's entry in the coordinator's catalogue, and holds the owner's texts for it.
package catalog

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// maxDescriptionBytes is the coordinator's limit.
const maxDescriptionBytes = 1024

// Descriptions holds the owner's texts.
type Descriptions struct {
	Studio string            `json:"studio"`
	Styles map[string]string `json:"styles"`
}

// Config holds the dependencies of a Publisher.
type Config struct {
	Records   *records.Store
	Decisions *decisions.Log
	Client    *client.Client
	Logger    *slog.Logger
	// BuildProfile returns a new profile with the studio's models, its key, and the revisions of all its styles. It returns
	// nil while those are unknown, and the published profile then stays until RequestPublication.
	BuildProfile func() *apiv1.StudioProfile
}

// Publisher is safe for concurrent use.
type Publisher struct {
	config  Config
	trigger chan struct{}
	problem atomic.Pointer[string]

	// The remaining fields belong to Run. published is the profile last sent in the session publishedSession.
	published        *apiv1.StudioProfile
	publishedSession uint64
	// imageSizes holds each style's last known image size, by name. hasFetchedImageSizes is set once it includes those that
	// earlier processes have published.
	imageSizes           map[string]uint32
	hasFetchedImageSizes bool
}

// NewPublisher returns a publisher that sends nothing before Run.
func NewPublisher(config Config) *Publisher {
	return &Publisher{config: config, trigger: make(chan struct{}, 1), imageSizes: map[string]uint32{}}
}

// RequestPublication makes Run send the profile if it has changed.
func (p *Publisher) RequestPublication() { lifecycle.SendTrigger(p.trigger) }

// GetProblem says why the coordinator's entry is incomplete or outdated, or returns "".
func (p *Publisher) GetProblem() string { return *cmp.Or(p.problem.Load(), new("")) }

// Run publishes the profile in each session, after each change of the policy, and after RequestPublication, until ctx ends.
func (p *Publisher) Run(ctx context.Context) error {
	for {
		var retry <-chan time.Time
		current, changed := p.config.Decisions.WatchPolicy()
		if err := p.publishProfile(ctx, current); apiv1.FindRefusal(err) != nil {
			p.config.Logger.Warn("cannot send the catalogue entry to the coordinator", "error", err)
		} else if err != nil {
			retry = time.After(lifecycle.RetryInterval)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-p.trigger:
		case <-changed:
		case <-retry:
		}
	}
}

// GetDescriptions returns the texts, or none if their record cannot be decoded.
func (p *Publisher) GetDescriptions() Descriptions {
	texts, _ := readDescriptions(p.config.Records)
	return texts
}

// ValidateDescription returns the error with which UpdateDescriptions refuses text, or nil.
func ValidateDescription(text string) error {
	if len(text) > maxDescriptionBytes || strings.ContainsFunc(text, unicode.IsControl) {
		return apiv1.NewInvalidRequest("description %.40q must be one line of at most %d bytes", text, maxDescriptionBytes)
	}
	return nil
}

// UpdateDescriptions stores the studio's text, unless that is nil, and those of styles. An empty text deletes a style's.
func (p *Publisher) UpdateDescriptions(studio *string, styles map[string]string) error {
	if studio == nil && len(styles) == 0 {
		return nil
	}
	return p.storeDescriptions(studio, styles, func(Descriptions) error { return nil })
}

// ReplaceDescription is UpdateDescriptions for one style. It changes nothing if CheckBase fails.
func (p *Publisher) ReplaceDescription(style, text string, baseText *string) error {
	return p.storeDescriptions(nil, map[string]string{style: text}, func(stored Descriptions) error { return stored.CheckBase(style, text, baseText) })
}

// CheckBase fails if text would replace a description of style other than baseText, which may be nil to replace any.
func (d Descriptions) CheckBase(style, text string, baseText *string) error {
	if baseText != nil && d.Styles[style] != *baseText && d.Styles[style] != text {
		return apiv1.NewAgentError(apiv1.AgentErrorCode_AGENT_ERROR_CODE_SHARING_CHANGED, "someone has changed this style's description meanwhile")
	}
	return nil
}

func (p *Publisher) storeDescriptions(studio *string, styles map[string]string, checkStored func(Descriptions) error) error {
	defer p.RequestPublication()
	return p.config.Records.Update(func(batch *records.Batch) error {
		stored, err := readDescriptions(batch)
		next := Descriptions{Studio: *cmp.Or(studio, &stored.Studio), Styles: map[string]string{}}
		maps.Copy(next.Styles, stored.Styles)
		for style, text := range styles {
			next.Styles[style], err = text, cmp.Or(err, ValidateDescription(text))
		}
		return cmp.Or(err, putChanges(batch, stored, next), checkStored(stored), ValidateDescription(next.Studio), checkTotalSize(stored, next))
	})
}

// DeleteDescription deletes the text of a style that is removed or replaced, which a later style of that name would publish.
func (p *Publisher) DeleteDescription(style string) error {
	if p.GetDescriptions().Styles[style] == "" {
		return nil
	}
	return p.UpdateDescriptions(nil, map[string]string{style: ""})
}

// DeleteStoredDescription is Publisher.DeleteDescription for a home without an agent.
func DeleteStoredDescription(tables *records.Store, style string) error {
	return tables.Update(func(batch *records.Batch) error {
		stored, err := readDescriptions(batch)
		if stored.Styles[style] == "" {
			return err
		}
		next := Descriptions{Studio: stored.Studio, Styles: maps.Clone(stored.Styles)}
		delete(next.Styles, style)
		return cmp.Or(err, putChanges(batch, stored, next))
	})
}

// adoptDescriptions takes the coordinator's texts if this home has never stored any, as after the loss of the previous home.
func (p *Publisher) adoptDescriptions(ctx context.Context) error {
	if _, exists, err := descriptionTable.Get(p.config.Records, ""); exists || err != nil {
		return err
	}
	catalog, err := p.config.Client.ListNamedPartners(ctx)
	if err != nil {
		return err
	}
	adopted := Descriptions{Studio: catalog.GetProfile().GetDescription(), Styles: map[string]string{}}
	for _, style := range catalog.GetProfile().GetStyles() {
		adopted.Styles[style.GetStyle()] = style.GetDescription()
	}
	return p.config.Records.Update(func(batch *records.Batch) error {
		_, exists, err := descriptionTable.Get(batch, "")
		if !exists {
			PutDescriptions(batch, adopted)
		}
		return err
	})
}

// fillImageSizes gives each style of profile that has no image size its last known one. The files may be on a volume that is not
// mounted, and partners choose a mix's default model by that size.
func (p *Publisher) fillImageSizes(ctx context.Context, profile *apiv1.StudioProfile) error {
	isUnmeasured := func(style *apiv1.StyleProfile) bool { return style.GetImageSize() == 0 }
	if !p.hasFetchedImageSizes && slices.ContainsFunc(profile.GetStyles(), isUnmeasured) {
		catalog, err := p.config.Client.ListNamedPartners(ctx)
		if err != nil {
			return err
		}
		for _, style := range catalog.GetProfile().GetStyles() {
			p.imageSizes[style.GetStyle()] = cmp.Or(p.imageSizes[style.GetStyle()], style.GetImageSize())
		}
		p.hasFetchedImageSizes = true
	}
	for _, style := range profile.GetStyles() {
		style.ImageSize = cmp.Or(style.GetImageSize(), p.imageSizes[style.GetStyle()])
		p.imageSizes[style.GetStyle()] = style.GetImageSize()
	}
	return nil
}

// publishProfile sends the profile if it has changed. It omits private styles.
func (p *Publisher) publishProfile(ctx context.Context, current *policy.Policy) error {
	if !current.IsSynchronized {
		return nil
	}
	if p.publishedSession != current.Session { // The coordinator may have been restored from a backup.
		p.published, p.publishedSession = nil, current.Session
	}
	if err := p.adoptDescriptions(ctx); err != nil {
		return err
	}
	profile := p.config.BuildProfile()
	if profile == nil {
		return nil
	}
	if err := p.fillImageSizes(ctx, profile); err != nil {
		return err
	}
	sharing, texts := current.Sharing, p.GetDescriptions()
	profile.Description = texts.Studio
	profile.Styles = slices.DeleteFunc(profile.Styles, func(style *apiv1.StyleProfile) bool {
		isPrivate := policy.IsPrivate(sharing, style.GetStyle())
		if size := style.GetImageSize(); isPrivate && size != 0 && !slices.Contains(profile.PrivateImageSizes, size) {
			profile.PrivateImageSizes = append(profile.PrivateImageSizes, size) // Partners deposit for the models of its mixes too.
		}
		return isPrivate
	})
	for _, style := range profile.GetStyles() {
		style.Description, style.Generation = texts.Styles[style.GetStyle()], current.GetGeneration(style.GetStyle())
	}
	problem := fitProfile(profile)
	if proto.Equal(profile, p.published) {
		return nil
	}
	err := p.config.Client.SetProfile(ctx, profile)
	if apiv1.FindRefusal(err) != nil {
		problem = "the coordinator refuses the catalogue entry, so partners see an outdated one: " + err.Error()
	}
	if err == nil || apiv1.FindRefusal(err) != nil {
		p.published = profile // A refused profile is sent again only in the next session.
		p.problem.Store(&problem)
	}
	return err
}
