package studio

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

func TestRefusedDefinitionKeepsTheSharingOfItsName(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	studio, unmountedPath := studios[0], filepath.Join(t.TempDir(), "unmounted")
	directory := studio.useDefaultAndNamedStyle()
	startAgents(studio)
	callAgent(studio, studio.api.SetSharing, &apiv1.SetLocalSharingRequest{Style: "anna", Sharing: &apiv1.Sharing{IsSharedWithAll: true}})
	requireRefusal := func(path, expected string) {
		request := &apiv1.DefineStyleRequest{Name: "anna", Subdirectories: []string{path}}
		_, err := studio.api.DefineStyle(studio.ctx, connect.NewRequest(request))
		require.ErrorContains(t, err, expected)
		require.False(t, policy.IsPrivate(studio.getStatus().GetSharing(), "anna"))
	}
	studio.stopAgent()
	require.NoError(t, os.Rename(directory, unmountedPath))
	studio.startAgent()
	requireRefusal(dataset.PhotosDirectory, directory)
	require.NoError(t, os.Rename(unmountedPath, directory))
	requireRefusal(dataset.PhotosDirectory, `style "anna" exists`)
	require.NoError(t, os.Rename(filepath.Join(directory, dataset.StylesDirectory, "anna"), unmountedPath))
	requireRefusal("mistyped", "matches no pair")
}

// blockedSource ends no scan before opened is closed.
type blockedSource struct {
	styles.DataSource
	opened chan struct{}
}

func (b blockedSource) ScanStyles(ctx context.Context) (*styles.Snapshot, error) {
	select {
	case <-b.opened:
		return b.DataSource.ScanStyles(ctx)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestRequestDuringTheFirstScanIsNotRefused(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	studio := studios[0]
	source := blockedSource{styles.DirectorySource(studio.useDefaultAndNamedStyle()), make(chan struct{})}
	studio.config.Data = source
	studio.startAgent()
	planMix := func(ctx context.Context, style string) error {
		request := newCreateRequest("coats", "b")
		request.Style = &style
		_, err := studio.api.PlanMix(ctx, connect.NewRequest(request))
		return err
	}
	// The timeout is above the 2 s after which a name was unknown.
	ctx, cancel := context.WithTimeout(studio.ctx, 3*time.Second)
	defer cancel()
	defaultErrors := make(chan error, 1)
	go func() { defaultErrors <- planMix(ctx, "") }()
	for _, err := range []error{planMix(ctx, "anna"), <-defaultErrors} {
		require.Contains(t, []connect.Code{connect.CodeDeadlineExceeded, connect.CodeUnavailable}, connect.CodeOf(err), err)
	}
	close(source.opened)
	require.NoError(t, planMix(studio.ctx, "anna"))
	require.ErrorContains(t, planMix(studio.ctx, "maria"), `no style named "maria"`)
}
