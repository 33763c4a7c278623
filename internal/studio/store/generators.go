package store

// A generator is the file generators/<mix> beside the database, and the warm starts of its training are warm-starts/<mix>.
// Both are blobfile values.
//
//	generator | size of the header: varint | storepb.GeneratorHeader | the generator in its model's encoding |

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// maxWarmStartMixCount bounds the mixes whose warm starts are kept. A studio requests a few dozen mixes at a peak.
const maxWarmStartMixCount = 64

// Generators stores the files of generators and warm starts.
type Generators struct {
	// directory is that of the database.
	directory, owner string
	logger           *slog.Logger
	// onChange is the argument of ObserveFiles.
	onChange atomic.Pointer[func(name string)]
}

// ObserveFiles passes the name of each generator file to onChange after its replacement or removal.
func (g *Generators) ObserveFiles(onChange func(name string)) { g.onChange.Store(&onChange) }

func (g *Generators) reportChange(mix uint64) {
	if onChange := g.onChange.Load(); onChange != nil {
		(*onChange)(getMixPath("", mix))
	}
}

// GetGeneratorDirectory returns the directory of the generators of the store in directory.
func GetGeneratorDirectory(directory string) string {
	return filepath.Join(filepath.Dir(directory), "generators")
}

func (g *Generators) getWarmStartDirectory() string {
	return filepath.Join(filepath.Dir(g.directory), "warm-starts")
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
func (g *Generators) PutGenerator(record *storepb.MixRecord, generator *storepb.Generator) error {
	record = proto.CloneOf(record)
	record.Generator = generator.GetInfo()
	header, err := proto.Marshal(&storepb.GeneratorHeader{Owner: g.owner, Record: record})
	if err != nil {
		return err
	}
	mix := record.GetMix().GetSpec().GetNumber()
	defer g.reportChange(mix)
	return blobfile.Write(getMixPath(GetGeneratorDirectory(g.directory), mix), protowire.AppendBytes(nil, header), generator.GetGenerator())
}

// GetGenerator returns the generator of a mix, without a second copy of its bytes. It also returns nil if the file is damaged, or
// can be opened but not read, as on a bad sector.
func (g *Generators) GetGenerator(mix uint64) (*storepb.Generator, error) {
	header, generator, err := g.readIntactGenerator(mix)
	if header == nil {
		return nil, err
	}
	return &storepb.Generator{Info: header.GetRecord().GetGenerator(), Generator: generator}, nil
}

// GetGeneratorRecord returns the record that the result of GetGenerator was trained from, or nil if that result is nil.
func (g *Generators) GetGeneratorRecord(mix uint64) (*storepb.MixRecord, error) {
	header, _, err := g.readIntactGenerator(mix)
	return header.GetRecord(), err
}

func (g *Generators) readIntactGenerator(mix uint64) (*storepb.GeneratorHeader, []byte, error) {
	header, generator, err := g.readGeneratorFile(mix)
	if pathError, _ := errors.AsType[*fs.PathError](err); errors.Is(err, blobfile.ErrDamaged) ||
		(pathError != nil && pathError.Op == "read") {
		g.logger.Error("a generator is damaged", "mix", mix, "error", err)
		return nil, nil, nil
	}
	return header, generator, err
}

// HasGeneratorFile reports whether the mix has a generator, which may be damaged.
func (g *Generators) HasGeneratorFile(mix uint64) bool {
	_, err := os.Stat(getMixPath(GetGeneratorDirectory(g.directory), mix))
	return !errors.Is(err, fs.ErrNotExist)
}

func (g *Generators) readGeneratorFile(mix uint64) (*storepb.GeneratorHeader, []byte, error) {
	contents, err := blobfile.Read(getMixPath(GetGeneratorDirectory(g.directory), mix))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	header, generator, decodeErr := DecodeGeneratorFile(contents)
	if err = cmp.Or(err, decodeErr); err != nil {
		return nil, nil, fmt.Errorf("the generator of mix %d: %w", mix, err)
	}
	return header, generator, nil
}

// DecodeGeneratorFile splits the blobfile value of a generator's file.
func DecodeGeneratorFile(contents []byte) (header *storepb.GeneratorHeader, generator []byte, err error) {
	encoded, sizeBytes := protowire.ConsumeBytes(contents)
	header = &storepb.GeneratorHeader{}
	if err := cmp.Or(protowire.ParseError(sizeBytes), proto.Unmarshal(encoded, header)); err != nil {
		return nil, nil, err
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
		if !hadGenerator(record) || s.Generators.HasGeneratorFile(mix) {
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
func (g *Generators) VisitGenerators(visit func(record *storepb.MixRecord, generator []byte) error, reportOmission func(error)) error {
	mixes, err := listMixFiles(GetGeneratorDirectory(g.directory))
	for index := 0; index < len(mixes) && err == nil; index++ {
		if header, generator, readErr := g.readGeneratorFile(mixes[index]); readErr != nil {
			reportOmission(readErr)
		} else if header != nil {
			err = visit(header.GetRecord(), generator)
		}
	}
	return err
}

// removeInterruptedWrites removes the temporary files that a crash has left, which would outlive the deletion of their mixes.
func (g *Generators) removeInterruptedWrites() error {
	directory := GetGeneratorDirectory(g.directory)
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
			if err := s.Generators.removeMixFiles(mix); err != nil {
				return err
			}
			continue
		} else if record != nil {
			continue
		}
		header, _, err := s.Generators.readGeneratorFile(mix)
		if header.GetRecord().GetMix().GetStatus() == nil {
			s.logger.Warn("cannot restore a mix from its generator", "mix", mix, "error", err)
			continue
		}
		if err := s.checkOwner(header.GetOwner()); err != nil {
			return fmt.Errorf("%s: %w", GetGeneratorDirectory(s.directory), err)
		}
		header.Record.IsStatusUnconfirmed = len(header.GetRecord().GetMix().GetStatus().GetMembers()) > 1
		if err := s.PutMix(header.GetRecord()); err != nil {
			return err
		}
	}
	return err
}

// ListWarmStartMixes returns the mixes whose warm starts are stored, newest first.
func (g *Generators) ListWarmStartMixes() ([]uint64, error) {
	return listMixFiles(g.getWarmStartDirectory())
}

// GetWarmStarts returns the warm starts of a mix in the order of its generator's styles, or nil if they are unreadable.
func (g *Generators) GetWarmStarts(mix uint64) [][]byte {
	stored := &storepb.WarmStarts{}
	if contents, err := blobfile.Read(
		getMixPath(g.getWarmStartDirectory(), mix),
	); err != nil ||
		proto.Unmarshal(contents, stored) != nil {
		return nil
	}
	return stored.GetWarmStarts()
}

// PutWarmStarts stores the warm starts of a mix, and removes those of the oldest mixes.
func (g *Generators) PutWarmStarts(mix uint64, warmStarts [][]byte) error {
	encoded, err := proto.Marshal(&storepb.WarmStarts{WarmStarts: warmStarts})
	if err := cmp.Or(err, blobfile.WriteUnsynced(getMixPath(g.getWarmStartDirectory(), mix), encoded)); err != nil {
		return err
	}
	mixes, err := g.ListWarmStartMixes()
	for _, oldMix := range mixes[min(len(mixes), maxWarmStartMixCount):] {
		err = errors.Join(err, g.DeleteWarmStarts(oldMix))
	}
	return err
}

// DeleteWarmStarts removes the warm starts of a mix, if there are any.
func (g *Generators) DeleteWarmStarts(mix uint64) error {
	return os.RemoveAll(getMixPath(g.getWarmStartDirectory(), mix))
}

// DeleteGenerator durably removes a generator that its mix may not use.
func (g *Generators) DeleteGenerator(mix uint64) error { return g.removeMixFiles(mix) }

// DeleteAllWarmStarts removes the warm starts of every mix.
func (g *Generators) DeleteAllWarmStarts() error {
	mixes, err := g.ListWarmStartMixes()
	for _, mix := range mixes {
		err = errors.Join(err, g.DeleteWarmStarts(mix))
	}
	return err
}

// removeMixFiles durably removes the generator and the warm starts of a mix.
func (g *Generators) removeMixFiles(mix uint64) error {
	defer g.reportChange(mix)
	return errors.Join(atomicfile.RemoveAll(getMixPath(g.getWarmStartDirectory(), mix)),
		atomicfile.RemoveAll(getMixPath(GetGeneratorDirectory(g.directory), mix)))
}
