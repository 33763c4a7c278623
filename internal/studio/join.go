package studio

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

// JoinRequest holds the parameters of Join, which sets PrepareHome and StoredConsortiumID.
type JoinRequest struct {
	enrollment.JoinRequest
	// EndsApproval commits a widening after the enrollment, which by itself keeps the need for approval.
	EndsApproval bool
	// ReportEndedTokens is called if the home had tokens or workers.
	ReportEndedTokens func()
}

// Join enrolls a stopped home, ends its earlier tokens and adds the enrollment to its decision log. It returns the resulting
// consent, and can be repeated after an interruption.
func Join(ctx context.Context, request JoinRequest) (credentials *pki.Credentials, sharing *apiv1.Sharing, err error) {
	token, err := pki.ParseToken(request.Token)
	if err != nil {
		return nil, nil, err
	} else if err := request.checkHome(); err != nil {
		return nil, nil, err
	}
	if request.AcceptsNewAuthority {
		if request.StoredConsortiumID, err = store.ReadConsortiumID(store.GetDirectory(request.Home), token.Studio); err != nil {
			return nil, nil, err
		}
	}
	request.PrepareHome = request.prepareHome
	if credentials, err = enrollment.Join(ctx, request.JoinRequest); err == nil {
		err = backup.AdoptConsortiumID(credentials, request.StoredConsortiumID)
	}
	if err != nil {
		return nil, nil, err
	}
	err = useDecisionLog(request.Home, credentials, request.Dial, func(log *decisions.Log, cluster *client.Client) (err error) {
		publishHeadKey(ctx, request.Home, cluster)
		sharing = apiv1.IntersectSharing(log.GetPolicy().Sharing, credentials.GetProfile().Sharing)
		if request.EndsApproval && sharing.GetRequiresApproval() {
			sharing, err = endApproval(ctx, log)
		}
		return err
	})
	if err == nil {
		err = enrollment.FinishJoin(ctx, request.JoinRequest, token, credentials)
	}
	return credentials, sharing, err
}

// checkHome finds the running agent or unreadable file that would otherwise consume the invitation.
func (r *JoinRequest) checkHome() error {
	if r.AcceptsNewAuthority {
		if err := store.CheckUnlocked(store.GetDirectory(r.Home)); err != nil {
			return fmt.Errorf("stop the agent before you pass --new-authority: it trusts the old authority until it restarts: %w", err)
		}
	}
	if err := backup.CheckTokensCanEnd(r.Home); err != nil || r.DataDirectory == "" {
		return err
	} else if err := pairfiles.CheckLayout(r.DataDirectory); err != nil {
		return fmt.Errorf("--data: %w", err)
	}
	return nil
}

// prepareHome precedes the storing of credentials. A home cannot know that it is not a copy of a lost one, so it is always
// treated as such a copy: no earlier token is ever valid together with the new key.
func (r *JoinRequest) prepareHome(credentials *pki.Credentials) error {
	hasTokens := backup.HasTokens(r.Home)
	if held, err := pki.OpenCredentials(r.Home); err == nil && bytes.Equal(held.GetIdentity().PublicKey, credentials.GetIdentity().PublicKey) {
		if hasTokens {
			return errors.New("this home has already joined with this token, and keeps its key, tokens and workers; " +
				"to replace them, as after the loss of a machine, ask the administrator for a new invitation")
		}
		return nil // The repeated join has completed the following steps.
	}
	_, keyErr := pki.ReadCertificates(r.Home)
	if err := backup.EndRestoredTokens(r.Home); err != nil {
		return err
	} else if hasTokens || keyErr == nil {
		r.ReportEndedTokens()
	}
	return nil
}

// publishHeadKey lets partners wrap their deposits' keys before the studio's agent first runs. After a failure, the agent publishes it.
func publishHeadKey(ctx context.Context, home string, cluster *client.Client) {
	ctx, cancel := context.WithTimeout(ctx, decisions.ConfirmationTimeout)
	defer cancel()
	// Below feature level 4, this call is refused, and a profile would replace the whole entry.
	if _, err := cluster.GetCommitPoint(ctx, nil); err != nil {
		return
	}
	if keyring, err := sealing.OpenKeyring(home); err == nil {
		_ = cluster.SetProfile(ctx, &apiv1.StudioProfile{HeadKey: keyring.GetPublicKey()})
	}
}

func endApproval(ctx context.Context, log *decisions.Log) (*apiv1.Sharing, error) {
	log.BeginSession()
	if err := log.Synchronize(ctx); err != nil {
		return nil, err
	}
	stated := policy.ExtractStyle(log.GetPolicy().Sharing, "")
	stated.RequiresApproval = false
	err := log.SetSharing(ctx, decisions.SharingCommand{Author: account.OwnerName, Sharing: stated})
	return log.GetPolicy().Sharing, err
}
