package localapi

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"strings"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

func (s *Server) writeArchive(output io.Writer, snapshot *records.Store) error {
	err := backup.WriteSnapshot(output, s.config.Home, snapshot, s.config.Records, s.store)
	omissions, isWritten := errors.AsType[backup.OmissionError](err)
	missingPaths := s.compute.ListMissingFiles()
	if s.gateway.lanIdentity != nil || len(s.compute.ListWorkers()) > 0 { // Browsers and workers trust only this key.
		if _, err := os.Stat(backup.GetLANKeyPath(s.config.Home)); err != nil {
			missingPaths = append(missingPaths, backup.GetLANKeyPath(s.config.Home))
		}
	}
	for _, path := range missingPaths {
		omissions = append(omissions, strings.ToValidUTF8(path, "?")+" is missing")
	}
	if (err == nil || isWritten) && len(omissions) > 0 {
		return omissions
	}
	return err
}

// getAdmission also admits the home of a studio that has left, for which no agent can connect, unless a restore has created it.
func (s *Server) getAdmission() (isAdmitted, isFenced bool) {
	session := s.mixes.GetSessionStatus()
	isAdmitted = session.IsConnected || session.IsRemoved && !backup.HasOnlyRestoredState(s.config.Home)
	return isAdmitted, s.mixes.IsFenced() || s.mixes.IsTentativelyFenced()
}

type backupWriter struct {
	stream *connect.ServerStream[apiv1.BackupChunk]
}

func (b backupWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, streamChunkBytes) {
		if err := b.stream.Send(&apiv1.BackupChunk{Data: chunk}); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (s *agentService) CreateBackup(
	_ context.Context, _ *connect.Request[apiv1.CreateBackupRequest], stream *connect.ServerStream[apiv1.BackupChunk],
) error {
	output := bufio.NewWriterSize(backupWriter{stream}, streamChunkBytes)
	var omissions backup.OmissionError
	if err := s.writeArchive(output, s.config.Records); err != nil && !errors.As(err, &omissions) {
		return err
	}
	if err := cmp.Or(output.Flush(), stream.Send(&apiv1.BackupChunk{Omissions: omissions})); err != nil {
		return err
	}
	_ = s.recordManualBackup() // The backup is whole even if this home's disk is full.
	return nil
}

// listBackupProblems returns a problem that has events, but does not affect the designers.
func (s *Server) listBackupProblems() []compute.Problem {
	if message := s.backups.GetStatus().GetProblem(); message != "" {
		return []compute.Problem{{Source: "backup", Message: message}}
	}
	return nil
}

func (s *agentService) SetBackupSchedule(
	ctx context.Context, request *connect.Request[apiv1.SetBackupScheduleRequest],
) (*connect.Response[apiv1.BackupStatus], error) {
	err := s.backups.SetSchedule(ctx, request.Msg)
	return buildResponse(s.backups.GetStatus(), err)
}
