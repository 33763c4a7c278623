// Package backup writes and restores the archive of a studio: a snapshot of its records, mixes and ledger, and its keys, models,
// generators and workspace files. It does not have the pairs.
//
// An archive is a sequence of size-delimited storepb.BackupRecord messages. It is encrypted with age, which also detects a
// truncated or altered file.
package backup

import (
	"cmp"
	"io"
	"strings"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
	"github.com/sketchmix/sketchmix/internal/studio/workspace"
)

// OmissionError describes the unreadable files that an otherwise complete archive lacks.
type OmissionError []string

func (e OmissionError) Error() string {
	return "the backup holds everything except these unreadable files:\n  " + strings.Join(e, "\n  ")
}

// archiveWriter writes the records of one archive.
type archiveWriter struct {
	output    io.Writer
	omissions OmissionError
}

func (a *archiveWriter) writeRecord(record *storepb.BackupRecord) error {
	_, err := protodelim.MarshalTo(a.output, record)
	return err
}

func (a *archiveWriter) writeFile(name string, content []byte) error {
	return a.writeRecord(&storepb.BackupRecord{FileName: name, Value: content})
}

func (a *archiveWriter) reportOmission(cause error) {
	a.omissions = append(a.omissions, strings.ToValidUTF8(cause.Error(), "?"))
}

// WriteArchive writes the archive of home, while its agent may run. The archive is also valid if the error is an OmissionError.
// A file is stored before a record lists it, so the records are written first.
func WriteArchive(output io.Writer, home string, tables *records.Store, database *store.Store, excludedFiles ...string) error {
	return WriteSnapshot(output, home, tables, tables, database, excludedFiles...)
}

// WriteSnapshot is WriteArchive with the records of snapshot. Only tables can tell a file that is removed meanwhile from a lost one.
func WriteSnapshot(output io.Writer, home string, snapshot, tables *records.Store, database *store.Store, excludedFiles ...string) error {
	archive := &archiveWriter{output: output}
	encoded, err := records.EncodeFile(snapshot.ListRecords())
	if err := cmp.Or(err, archive.writeRecord(&storepb.BackupRecord{FormatVersion: store.FormatVersion, Owner: database.GetOwner()})); err != nil {
		return err
	}
	for _, writePart := range []func() error{
		func() error { return archive.writeFile(records.FileName, encoded) },
		func() error {
			return database.ExportRecords(func(key, value []byte) error {
				return archive.writeRecord(&storepb.BackupRecord{Key: key, Value: value})
			})
		},
		func() error { return archive.writeIdentityFiles(home, excludedFiles) },
		func() error {
			return workspace.VisitStoredFiles(home, tables, archive.writeFile, archive.reportOmission)
		},
		func() error {
			return database.Generators.VisitGenerators(func(record *storepb.MixRecord, generator []byte) error {
				return archive.writeRecord(&storepb.BackupRecord{GeneratorRecord: record, Value: generator})
			}, archive.reportOmission)
		},
		func() error { return database.ReportMissingGenerators(archive.reportOmission) },
	} {
		if err := writePart(); err != nil {
			return err
		}
	}
	if len(archive.omissions) > 0 {
		return archive.omissions
	}
	return nil
}
