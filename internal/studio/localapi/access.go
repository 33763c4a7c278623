package localapi

import (
	"context"
	"errors"

	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

// ReloadAccess implements decisions.Config.ReloadAccess.
func (s *Server) ReloadAccess() error {
	defer s.calls.endInvalidCalls(context.Background(), s.accounts)
	return errors.Join(s.accounts.ReloadTokens(), s.compute.ReloadWorkers(), s.compute.ReloadModels())
}

// recordOwnerTokenRevocations adds those of either home to the decision log, so that an earlier copy of the home can tell.
func (s *Server) recordOwnerTokenRevocations() error {
	recordIDs, err := account.RevokedOwnerTokenTable.ListInWriteOrder(s.config.Records)
	for _, id := range recordIDs {
		if s.decisions.GetPolicy().Records[id] == nil {
			err = errors.Join(err, s.decisions.Restrict(&policypb.Record{
				Id: id, Author: account.OwnerName, Summary: "replaced the token of " + account.OwnerName,
				Revocations: []*policypb.Revocation{{Kind: policypb.AccessKind_ACCESS_KIND_TOKENS}},
			}))
		}
	}
	return err
}
