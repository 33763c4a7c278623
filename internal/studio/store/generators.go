package store

// A generator is the file generators/<mix> beside the database, and the warm starts of its training are warm-starts/<mix>.
// Both are blobfile values.
//
//	generator | size of the header: varint | storepb.GeneratorHeader | the generator in its model's encoding |

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// maxWarmStartMixCount bounds the mixes whose warm starts are kept. A studio requests a few dozen mixes at a peak.
const maxWarmStartMixCount = 64

// GetGeneratorDirectory returns the directory of the generators of the store in directory.
func GetGeneratorDirectory(directory string) string {
	return filepath.Join(filepath.Dir(directory), "generators")
}

func (s *Store) getWarmStartDirectory() string {
	return filepath.Join(filepath.Dir(s.directory), "warm-starts")
}

func getMixPath(directory string, mix uint64) string {
	return filepath.Join(directory, strconv.FormatUint(mix, 10))
}

// listMixFiles returns the mixes that have a file in directory, in descending order.
func listMixFiles(directory string) (mixes []uint64, err error) {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if mix, err := strconv.ParseUint(entry.Name(), 10, 64); err == nil {
			mixes = append(mixes, mix)
		}
	}
	slices.Sort(mixes)
	slices.Reverse(mixes)
	return mixes, err
}

// PutGenerator durably stores the generator of the mix of record.
func (s *Store) PutGenerator(record *storepb.MixRecord, generator *storepb.Generator) error {
	record = proto.CloneOf(record)
	record.Generator = generator.GetInfo()
	header, err := proto.Marshal(&storepb.GeneratorHeader{Owner: s.owner, Record: record})
	if err != nil {
		return err
	}
	path := getMixPath(GetGeneratorDirectory(s.directory), record.GetMix().GetSpec().GetNumber())
	return blobfile.Write(path, protowire.AppendBytes(nil, header), generator.GetGenerator())
}

// GetGenerator returns the generator of a mix, without a second copy of its bytes. It also returns nil if the file is damaged, or
// can be opened but not read, as on a bad sector.
func (s *Store) GetGenerator(mix uint64) (*storepb.Generator, error) {
	header, generator, err := s.readIntactGenerator(mix)
	if header == nil {
		return nil, err
	}
	return &storepb.Generator{Info: header.GetRecord().GetGenerator(), Generator: generator}, nil
}

// GetGeneratorRecord returns the record that the result of GetGenerator was trained from, or nil if that result is nil.
func (s *Store) GetGeneratorRecord(mix uint64) (*storepb.MixRecord, error) {
	header, _, err := s.readIntactGenerator(mix)
	return header.GetRecord(), err
}

func (s *Store) readIntactGenerator(mix uint64) (*storepb.GeneratorHeader, []byte, error) {
	header, generator, err := s.readGeneratorFile(mix)
	if pathError, _ := errors.AsType[*fs.PathError](err); errors.Is(err, blobfile.ErrDamaged) ||
		(pathError != nil && pathError.Op == "read") {
		s.logger.Error("a generator is damaged", "mix", mix, "error", err)
		return nil, nil, nil
	}
	return header, generator, err
}

// HasGeneratorFile reports whether the mix has a generator, which may be damaged.
func (s *Store) HasGeneratorFile(mix uint64) bool {
	_, err := os.Stat(getMixPath(GetGeneratorDirectory(s.directory), mix))
	return !errors.Is(err, fs.ErrNotExist)
}

func (s *Store) readGeneratorFile(mix uint64) (*storepb.GeneratorHeader, []byte, error) {
	contents, err := blobfile.Read(getMixPath(GetGeneratorDirectory(s.directory), mix))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	encoded, sizeBytes := protowire.ConsumeBytes(contents)
	header := &storepb.GeneratorHeader{}
	if err = cmp.Or(err, protowire.ParseError(sizeBytes), proto.Unmarshal(encoded, header)); err != nil {
		return nil, nil, fmt.Errorf("the generator of mix %d: %w", mix, err)
	}
	return header, contents[sizeBytes:], nil
}

// ReportMissingGenerators calls reportOmission for each record that shows a generator whose file does not exist.
func (s *Store) ReportMissingGenerators(reportOmission func(error)) error {
	hadGenerator := func(record *storepb.MixRecord) bool {
		return record.GetGenerator() != nil || record.GetIsGeneratorLost()
	}
	return s.VisitMixes(func(record *storepb.MixRecord) error {
		mix := record.GetMix().GetSpec().GetNumber()
		if !hadGenerator(record) || s.HasGeneratorFile(mix) {
			return nil
		}
		// A deletion changes the record before it removes the file, and may have run since the record was read.
		record, err := s.GetMix(mix)
		if hadGenerator(record) && !record.GetIsDeleted() {
			reportOmission(fmt.Errorf("the generator of mix %d: %s is missing", mix, getMixPath(GetGeneratorDirectory(s.directory), mix)))
		}
		return err
	})
}

// VisitGenerators visits each intact generator with the record in its file, whose generator field describes it. It calls
// reportOmission with the error of each other one.
func (s *Store) VisitGenerators(visit func(record *storepb.MixRecord, generator []byte) error, reportOmission func(error)) error {
	mixes, err := listMixFiles(GetGeneratorDirectory(s.directory))
	for index := 0; index < len(mixes) && err == nil; index++ {
		if header, generator, readErr := s.readGeneratorFile(mixes[index]); readErr != nil {
			reportOmission(readErr)
		} else if header != nil {
			err = visit(header.GetRecord(), generator)
		}
	}
	return err
}

// SelectRestoredGenerators returns the file names of the generators that the closed store in sourceDirectory has, and that the
// one in directory lacks, has damaged, has trained again, or has in a superseded state. It fails if the two use one number for
// different mixes.
func SelectRestoredGenerators(sourceDirectory, directory string) (names []string, err error) {
	var readErr error
	source, destination := &Store{directory: sourceDirectory}, &Store{directory: directory}
	err = source.VisitGenerators(func(record *storepb.MixRecord, generator []byte) error {
		spec := record.GetMix().GetSpec()
		path := getMixPath(GetGeneratorDirectory(directory), spec.GetNumber())
		existing, existingGenerator, err := destination.readGeneratorFile(spec.GetNumber())
		if errors.Is(err, blobfile.ErrDamaged) {
			err = nil
		}
		existingHash := existing.GetRecord().GetMix().GetSpec().GetGenesisHash()
		// A generator that was migrated without its mix record has no genesis hash.
		isMigratedCopy := (len(existingHash) == 0 || len(spec.GetGenesisHash()) == 0) && bytes.Equal(existingGenerator, generator)
		if existing != nil && !isMigratedCopy && !bytes.Equal(existingHash, spec.GetGenesisHash()) {
			return fmt.Errorf("%s belongs to another mix than the backup's mix %d; restore into another --home, "+
				"or move that file away", path, spec.GetNumber())
		}
		if existing == nil || isGeneratorSuperseded(existing.GetRecord(), record) || isRetrainedGenerator(existing.GetRecord(), record) {
			names = append(names, filepath.Base(path))
		}
		return err
	}, func(cause error) { readErr = cause })
	return names, cmp.Or(err, readErr)
}

// removeInterruptedWrites removes the temporary files that a crash has left, which would outlive the deletion of their mixes.
func (s *Store) removeInterruptedWrites() error {
	directory := GetGeneratorDirectory(s.directory)
	names, err := fs.Glob(os.DirFS(directory), ".*.tmp")
	for _, name := range names {
		err = errors.Join(err, os.Remove(filepath.Join(directory, name)))
	}
	return err
}

// restoreRecordsFromGenerators records each mix that has a generator and no record, and removes those of deleted mixes.
func (s *Store) restoreRecordsFromGenerators() error {
	mixes, err := listMixFiles(GetGeneratorDirectory(s.directory))
	for _, mix := range mixes {
		if record, err := s.GetMix(mix); err != nil {
			return err
		} else if record.GetIsDeleted() {
			if err := s.removeMixFiles(mix); err != nil {
				return err
			}
			continue
		} else if record != nil {
			continue
		}
		header, _, err := s.readGeneratorFile(mix)
		if header.GetRecord().GetMix().GetStatus() == nil {
			s.logger.Warn("cannot restore a mix from its generator", "mix", mix, "error", err)
			continue
		}
		if err := s.checkOwner(header.GetOwner()); err != nil {
			return fmt.Errorf("%s: %w", GetGeneratorDirectory(s.directory), err)
		}
		if err := s.PutMix(header.GetRecord()); err != nil {
			return err
		}
	}
	return err
}

// ListWarmStartMixes returns the mixes whose warm starts are stored, newest first.
func (s *Store) ListWarmStartMixes() ([]uint64, error) {
	return listMixFiles(s.getWarmStartDirectory())
}

// GetWarmStarts returns the warm starts of a mix in the order of its generator's styles, or nil if they are unreadable.
func (s *Store) GetWarmStarts(mix uint64) [][]byte {
	stored := &storepb.WarmStarts{}
	if contents, err := blobfile.Read(
		getMixPath(s.getWarmStartDirectory(), mix),
	); err != nil ||
		proto.Unmarshal(contents, stored) != nil {
		return nil
	}
	return stored.GetWarmStarts()
}

// PutWarmStarts stores the warm starts of a mix, and removes those of the oldest mixes.
func (s *Store) PutWarmStarts(mix uint64, warmStarts [][]byte) error {
	encoded, err := proto.Marshal(&storepb.WarmStarts{WarmStarts: warmStarts})
	if err := cmp.Or(err, blobfile.WriteUnsynced(getMixPath(s.getWarmStartDirectory(), mix), encoded)); err != nil {
		return err
	}
	mixes, err := s.ListWarmStartMixes()
	for _, oldMix := range mixes[min(len(mixes), maxWarmStartMixCount):] {
		err = errors.Join(err, s.DeleteWarmStarts(oldMix))
	}
	return err
}

// DeleteWarmStarts removes the warm starts of a mix, if there are any.
func (s *Store) DeleteWarmStarts(mix uint64) error {
	return os.RemoveAll(getMixPath(s.getWarmStartDirectory(), mix))
}

// removeMixFiles durably removes the generator and the warm starts of a mix.
func (s *Store) removeMixFiles(mix uint64) error {
	return errors.Join(atomicfile.RemoveAll(getMixPath(s.getWarmStartDirectory(), mix)),
		atomicfile.RemoveAll(getMixPath(GetGeneratorDirectory(s.directory), mix)))
}
