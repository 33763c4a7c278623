package mixes

// No coordinator can return a mix of the studio's own styles after a loss of the state directory. So its request and its state are
// also in the identity directory, in one file per mix.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

const localMixFormatVersion = 1

type localMixFile struct {
	FormatVersion int `json:"format_version"`
	// Record is a storepb.MixRecord with only mix, own_styles and repeated_mix.
	Record []byte `json:"record"`
}

func (r *Runner) writeLocalMixFile(record *storepb.MixRecord) error {
	encoded, err := proto.Marshal(
		&storepb.MixRecord{Mix: record.GetMix(), OwnStyles: record.GetOwnStyles(), RepeatedMix: record.GetRepeatedMix()})
	if err != nil {
		return err
	}
	name := fmt.Sprintf("local-mix-%d.json", record.GetMix().GetSpec().GetNumber())
	return jsonfile.WriteFile(filepath.Join(pki.GetIdentityDirectory(r.config.Home), name), localMixFile{localMixFormatVersion, encoded})
}

func readLocalMixFile(path string) (*storepb.MixRecord, error) {
	var file localMixFile
	if err := jsonfile.ReadFile(path, localMixFormatVersion, &file); err != nil {
		return nil, err
	}
	record := &storepb.MixRecord{}
	if err := proto.Unmarshal(file.Record, record); err != nil || !IsLocal(record.GetMix().GetSpec()) ||
		len(record.GetMix().GetStatus().GetMembers()) != 1 {
		return nil, errors.Join(fmt.Errorf("%s is damaged", path), err)
	}
	return record, nil
}

// reconcileLocalMixes gives the store and the files each other's missing mixes and final states.
func (r *Runner) reconcileLocalMixes() error {
	directory := pki.GetIdentityDirectory(r.config.Home)
	names, err := fs.Glob(os.DirFS(directory), "local-mix-*.json")
	if err != nil {
		return err
	}
	isFinalInFile := map[uint64]bool{}
	for _, name := range names {
		saved, err := readLocalMixFile(filepath.Join(directory, name))
		if err != nil {
			r.logger.Warn("cannot read the copy of a local mix", "error", err)
			continue
		}
		isFinalInFile[saved.GetMix().GetSpec().GetNumber()] = saved.GetMix().GetStatus().GetState().IsFinal()
		if err := r.restoreLocalMix(saved); err != nil {
			return err
		}
	}
	return r.store.VisitLocalMixes(func(record *storepb.MixRecord) error {
		isFinal, hasFile := isFinalInFile[record.GetMix().GetSpec().GetNumber()]
		if hasFile && (isFinal || !record.GetMix().GetStatus().GetState().IsFinal()) {
			return nil
		}
		return r.writeLocalMixFile(record)
	})
}

func (r *Runner) restoreLocalMix(saved *storepb.MixRecord) error {
	record, err := r.store.GetMix(saved.GetMix().GetSpec().GetNumber())
	var events []*storepb.Event
	switch {
	case err != nil:
		return err
	case record == nil:
		record = saved
	case isSameMix(record.GetMix().GetSpec(), saved.GetMix().GetSpec()) && !record.GetMix().GetStatus().GetState().IsFinal():
		previous := proto.CloneOf(record)
		record.Mix = saved.GetMix()
		events = r.config.OnChange(previous, record, false)
	default:
		return nil
	}
	r.deletions.markIfDeleted(record)
	return r.store.PutMix(record, events...)
}
