package migrate

import (
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

// Release 1dd2685 leaves this file and this request whether or not the account was removed and added again after the request.
func TestKnownBugAccountOwnsItsPredecessorsMix(t *testing.T) {
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("a").Home
	content := fmt.Appendf(nil, `{"format_version": 1, "accounts": [{"name": "maria", "is_owner": false, "token_hash": %q}]}`,
		base64.StdEncoding.EncodeToString(agentclient.HashToken("second token")))
	require.NoError(t, os.WriteFile(filepath.Join(pki.GetIdentityDirectory(home), "accounts.json"), content, 0o600))
	tables, err := OpenHome(home, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer tables.Close()
	accounts, err := account.Open(tables, account.NewProcessTokens(home))
	require.NoError(t, err)
	successor, err := accounts.Authenticate("second token")
	require.NoError(t, err)
	var violation error
	if successor.HasRequested(&apiv1.MixRequest{Id: "coats", Designer: "maria"}) {
		violation = errors.New("the second account named maria owns the first one's mix")
	}
	knownbug.ExpectFailure(t, "designer4/03", violation)
}
