package localapi

// This file stores the restricting part of a style command in a home without an agent.

import (
	"context"
	"strings"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/catalog"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// serveStyleInHome answers with the one style that restrict returns.
func (h homeService) serveStyleInHome(ctx context.Context, restrict func(Home) (style string, err error)) (*stylesResponse, error) {
	var style string
	return serveInHome(ctx, h.openHome, func(home Home) (err error) {
		style, err = restrict(home)
		return err
	}, func(current *policy.Policy, _ outcome) *apiv1.ListStylesResponse {
		return &apiv1.ListStylesResponse{Styles: []*apiv1.LocalStyle{{
			Name: style, Sharing: policy.ExtractStyle(current.Sharing, style), Activity: agentclient.ActivityWaitingForAgent,
			PairCount: uint32(len(current.Membership.ListContentIDsInUse(style))),
		}}}
	})
}

func (h Home) makeStylePrivate(ctx context.Context, style string) error {
	return h.SetSharing(ctx, decisions.SharingCommand{Author: account.OwnerName, Style: style, Sharing: &apiv1.Sharing{}, OnlyRestricts: true})
}

func (h homeService) DefineStyle(ctx context.Context, request *connect.Request[apiv1.DefineStyleRequest]) (*stylesResponse, error) {
	name := request.Msg.GetName()
	if err := apiv1.CheckStyleName(name); err != nil {
		return nil, encodeError(err)
	}
	return h.serveStyleInHome(ctx, func(home Home) (string, error) {
		_, _ = synchronizeHome(ctx, home) // It shows whether the home lacks records.
		stopped := styles.StoppedHome{
			Path: home.Path, DefaultDirectory: home.DataDirectory, Records: home.Records, Decisions: home.Log, HasStandby: home.HasStandby,
		}
		isNew := home.GetPolicy().Membership.ListDefinitions()[name] == nil
		uncheckedStyles, err := stopped.DefineStyle(ctx, account.OwnerName, name, request.Msg.GetSubdirectories())
		if err != nil {
			return name, apiv1.NewInvalidRequest("%v", err)
		} else if isNew {
			err = catalog.DeleteStoredDescription(home.Records, name)
		}
		if len(uncheckedStyles) > 0 {
			return name, newUncheckedMoveError(name, uncheckedStyles)
		}
		return name, err
	})
}

func newUncheckedMoveError(name string, uncheckedStyles []string) error {
	descriptions := make([]string, len(uncheckedStyles))
	for index, style := range uncheckedStyles {
		descriptions[index] = policy.DescribeStyle(style)
	}
	return apiv1.NewInvalidRequest("style %q is stored, but without an agent this home cannot tell whether it has the pairs that have left %s. "+
		"The other home's copy may still have them there, so that sharing is ended too. Repeat this command to see whether the coordinator has "+
		"confirmed it. Once both copies are equal and the agent runs, share again with `sketchmix studio share`", name, strings.Join(descriptions, " and "))
}

// SplitStyle makes the whole style private, because only an agent has the groups that its owner has seen.
func (h homeService) SplitStyle(ctx context.Context, request *connect.Request[apiv1.SplitStyleRequest]) (*stylesResponse, error) {
	return h.serveStyleInHome(ctx, func(home Home) (string, error) {
		style, err := resolveHomeStyle(ctx, home, request.Msg.GetName())
		if err != nil {
			return "", err
		}
		return style, home.makeStylePrivate(ctx, style)
	})
}

// RemoveStyle only ends the style's sharing, because the return of its pairs can be a widening.
func (h homeService) RemoveStyle(ctx context.Context, request *connect.Request[apiv1.RemoveStyleRequest]) (*stylesResponse, error) {
	return h.serveStyleInHome(ctx, func(home Home) (string, error) {
		style, err := resolveHomeStyle(ctx, home, request.Msg.GetName())
		if current := home.GetPolicy(); err == nil && current.Membership.ListDefinitions()[style] == nil {
			err = apiv1.NewInvalidRequest("style %q is not the result of `sketchmix studio style add` or `split`", style)
		} else if err == nil {
			err = checkRemoval(current, style, request.Msg.GetAllowsWiderSharing())
		}
		if err != nil {
			return "", err
		}
		return style, home.makeStylePrivate(ctx, style)
	})
}
