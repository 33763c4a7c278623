package localapi

import (
	"bufio"
	"context"
	"strings"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/clock"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/consent"
)

const (
	// consentTimeout is how long SetSharing waits for the coordinator before it reports the consent as unconfirmed.
	consentTimeout      = 5 * time.Second
	consentPollInterval = 10 * time.Millisecond
	// maxSharedStudioCount keeps a consent within what the coordinator accepts.
	maxSharedStudioCount = 1000
	ledgerBatchSize      = 1024
	backupChunkBytes     = 1 << 20
)

type emptyResponse = connect.Response[apiv1.EmptyResponse]

func (s *agentService) SetSharing(ctx context.Context, request *connect.Request[apiv1.SetSharingRequest]) (*connect.Response[apiv1.SetLocalSharingResponse], error) {
	sharing := request.Msg.GetSharing()
	if sharing == nil || len(sharing.GetStudios()) > maxSharedStudioCount {
		return nil, apiv1.NewInvalidRequest("sharing must be present and name at most %d studios", maxSharedStudioCount)
	}
	for _, studio := range sharing.GetStudios() {
		if err := pki.ValidateName("studio", studio); err != nil {
			return nil, apiv1.NewInvalidRequest("%v", err)
		}
	}
	if err := s.consent.SetSharing(sharing); err != nil {
		return nil, err
	}
	s.consent.RequestSynchronization()
	ctx, cancel := context.WithTimeout(ctx, consentTimeout)
	defer cancel()
	for s.consent.GetState().IsPending {
		if clock.Sleep(ctx, consentPollInterval) != nil {
			return connect.NewResponse(&apiv1.SetLocalSharingResponse{}), nil
		}
	}
	return connect.NewResponse(&apiv1.SetLocalSharingResponse{IsConfirmed: true}), nil
}

// findForeignMix resolves the number of another studio's mix. IDs and names are those of this studio's own mixes.
func (s *Server) findForeignMix(ctx context.Context, selector string) (uint64, error) {
	record, err := s.findRecord("#"+strings.TrimPrefix(selector, "#"), getAccount(ctx))
	if apiv1.FindRefusal(err) != nil || (err == nil && s.isRequester(record.GetMix().GetSpec())) {
		return 0, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MIX_UNKNOWN, "%q is not the number of another studio's mix; see `sketchmix studio mixes`", selector)
	}
	return record.GetMix().GetSpec().GetNumber(), err
}

func (s *agentService) ApproveMix(ctx context.Context, request *connect.Request[apiv1.MixSelector]) (*localMixResponse, error) {
	number, err := s.findForeignMix(ctx, request.Msg.GetMix())
	if err != nil {
		return nil, err
	}
	return buildResponse(s.changeMix(ctx, changeTimeoutAdvice, func(ctx context.Context) (*apiv1.Mix, error) { return s.client.ApproveMix(ctx, number) }))
}

// VetoMix records the veto first, so that uploads stop at once and the veto reaches a coordinator that is unreachable now.
func (s *agentService) VetoMix(ctx context.Context, request *connect.Request[apiv1.MixSelector]) (*localMixResponse, error) {
	number, err := s.findForeignMix(ctx, request.Msg.GetMix())
	if err != nil {
		return nil, err
	}
	drop, err := s.mixes.VetoMix(number)
	if err != nil {
		return nil, err
	}
	return buildResponse(s.changeMix(ctx, vetoTimeoutAdvice, func(ctx context.Context) (*apiv1.Mix, error) { return s.client.DropMembers(ctx, drop) }))
}

// Leave withdraws the consent first, so that nothing is uploaded for another studio even if the call fails.
func (s *agentService) Leave(ctx context.Context, _ *connect.Request[apiv1.LeaveRequest]) (*connect.Response[apiv1.LeaveResponse], error) {
	if err := s.consent.SetSharing(&apiv1.Sharing{}); err != nil {
		return nil, err
	}
	holders, err := callCoordinator(ctx, changeTimeoutAdvice, s.client.Leave)
	if err != nil {
		s.consent.RequestSynchronization()
		return nil, err
	}
	err = s.mixes.EndLiveMixes("this studio left the consortium")
	return buildResponse(&apiv1.LeaveResponse{StyleHolders: holders}, err)
}

func (s *agentService) AddAccount(_ context.Context, request *connect.Request[apiv1.Account]) (*connect.Response[apiv1.AddAccountResponse], error) {
	token, err := s.accounts.AddAccount(request.Msg)
	return buildResponse(&apiv1.AddAccountResponse{Token: token}, err)
}

func (s *agentService) GetSessionToken(ctx context.Context, _ *connect.Request[apiv1.GetSessionTokenRequest]) (*connect.Response[apiv1.GetSessionTokenResponse], error) {
	return connect.NewResponse(&apiv1.GetSessionTokenResponse{Token: s.accounts.GetSessionToken(getAccount(ctx).GetName())}), nil
}

func (s *agentService) ListAccounts(context.Context, *connect.Request[apiv1.ListAccountsRequest]) (*connect.Response[apiv1.ListAccountsResponse], error) {
	return connect.NewResponse(&apiv1.ListAccountsResponse{Accounts: s.accounts.ListAccounts()}), nil
}

func (s *agentService) RemoveAccount(_ context.Context, request *connect.Request[apiv1.Account]) (*emptyResponse, error) {
	return buildResponse(&apiv1.EmptyResponse{}, s.accounts.RemoveAccount(request.Msg.GetName()))
}

func (s *agentService) ReadLedger(_ context.Context, request *connect.Request[apiv1.ReadLedgerRequest], stream *connect.ServerStream[apiv1.ReadLedgerResponse]) error {
	if err := s.ledger.Flush(time.Now()); err != nil {
		return err
	}
	batch := &apiv1.ReadLedgerResponse{}
	err := s.store.VisitLedger(request.Msg.GetSinceUnixMs(), func(entry *apiv1.LedgerEntry) error {
		if batch.Entries = append(batch.Entries, entry); len(batch.Entries) < ledgerBatchSize {
			return nil
		}
		defer batch.Reset()
		return stream.Send(batch)
	})
	if err != nil {
		return err
	}
	return stream.Send(batch)
}

type backupWriter struct {
	stream *connect.ServerStream[apiv1.BackupChunk]
}

func (b backupWriter) Write(data []byte) (int, error) {
	return len(data), b.stream.Send(&apiv1.BackupChunk{Data: data})
}

func (s *agentService) CreateBackup(_ context.Context, _ *connect.Request[apiv1.CreateBackupRequest], stream *connect.ServerStream[apiv1.BackupChunk]) error {
	output := bufio.NewWriterSize(backupWriter{stream}, backupChunkBytes)
	if err := backup.WriteArchive(output, s.config.Home, s.store, consent.PendingSharingFile); err != nil {
		return err
	}
	return output.Flush()
}

func (s *agentService) SetStalled(_ context.Context, request *connect.Request[apiv1.SetStalledRequest]) (*emptyResponse, error) {
	if !s.config.IsSimulated {
		return nil, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_PERMITTED, "SetStalled requires --compute-slowdown, --drawn-data or --synthetic")
	}
	s.compute.SetSuspended(request.Msg.GetIsStalled())
	return connect.NewResponse(&apiv1.EmptyResponse{}), nil
}
