package workspace

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"regexp"
	"slices"

	"github.com/dustin/go-humanize"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

const (
	// MaxFileBytes is the size of the largest file.
	MaxFileBytes = drawing.MaxPhotoBytes
	// thumbnailSize is the longer side of a thumbnail in pixels. It fills a tile of the page on a dense screen.
	thumbnailSize   = 512
	thumbnailSuffix = ".jpg"
)

// idPattern also keeps an ID from naming another path.
var idPattern = regexp.MustCompile(`^[0-9a-f]{32}$`)

func checkQuota(index *apiv1.Workspace, sizeBytes uint64) error {
	if len(index.GetFiles()) >= maxItemCount {
		return newQuotaError("you keep %d photos and sketches, which is the limit; remove some first", maxItemCount)
	}
	if index.GetUsedBytes()+sizeBytes > index.GetQuotaBytes() {
		return newQuotaError("the file has %s, and you use %s of your %s; remove some photos or sketches first",
			humanize.IBytes(sizeBytes), humanize.IBytes(index.GetUsedBytes()), humanize.IBytes(index.GetQuotaBytes()))
	}
	return nil
}

// AddFile stores file.SizeBytes of content and sets file.Id. It refuses a file above the quota before it reads it, and one
// that is not an image. Adding the same file again repairs a damaged copy.
func (s *Store) AddFile(ctx context.Context, accountID string, file *apiv1.WorkspaceFile, content io.Reader) error {
	if file.GetSizeBytes() > MaxFileBytes {
		return apiv1.NewInvalidRequest("the file exceeds %s; export a smaller copy", humanize.IBytes(MaxFileBytes))
	}
	index, err := s.GetWorkspace(accountID)
	if err := errors.Join(err, checkQuota(index, file.GetSizeBytes())); err != nil {
		return err
	}
	upload, err := os.CreateTemp(s.getUploadDirectory(), "")
	if err != nil {
		return err
	}
	defer os.Remove(upload.Name())
	hash, checksum := sha256.New(), crc32.NewIEEE()
	fmt.Fprintf(hash, "%s %d %q", accountID, file.GetMix(), file.GetName())
	_, err = io.CopyN(io.MultiWriter(upload, hash, checksum), content, int64(file.GetSizeBytes()))
	if err := errors.Join(err, upload.Sync(), upload.Close()); err != nil {
		return err
	}
	file.Id, file.Checksum = hex.EncodeToString(hash.Sum(nil)[:16]), new(checksum.Sum32())
	var thumbnail bytes.Buffer
	if err := s.visitPath(ctx, upload.Name(),
		func(content []byte) error { return writeThumbnail(ctx, &thumbnail, content) }); err != nil {
		return err
	}
	return s.commitFile(accountID, file, upload.Name(), thumbnail.Bytes())
}

func (s *Store) commitFile(accountID string, file *apiv1.WorkspaceFile, uploadPath string, thumbnail []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, err := s.GetWorkspace(accountID)
	if err == nil && !slices.ContainsFunc(index.GetFiles(), func(other *apiv1.WorkspaceFile) bool { return other.GetId() == file.GetId() }) {
		err = cmp.Or(checkQuota(index, file.GetSizeBytes()), checkKeyCount(s, GetFileTable(accountID), file.GetId()))
	}
	if err != nil {
		return err
	}
	path := s.getPath(accountID, file.GetId())
	if err := errors.Join(blobfile.Write(path+thumbnailSuffix, thumbnail), atomicfile.Rename(uploadPath, path)); err != nil {
		return err
	}
	return s.records.Update(func(batch *records.Batch) error {
		GetFileTable(accountID).Put(batch, file.GetId(), file) // A repeated upload also supersedes another home's earlier removal.
		return nil
	})
}

// writeThumbnail decodes content as the models do, because browsers cannot show every format that they read.
func writeThumbnail(ctx context.Context, output io.Writer, content []byte) error {
	photo, err := decoding.DecodePhoto(ctx, content, thumbnailSize, dataset.ColorChannelCount)
	if err != nil {
		return apiv1.NewInvalidRequest("%s", bytes.ToValidUTF8([]byte(err.Error()), []byte("?")))
	}
	thumbnail, err := drawing.EncodePicture(photo, thumbnailSize)
	if err == nil {
		_, err = output.Write(thumbnail)
	}
	return err
}

func (s *Store) visitPath(ctx context.Context, path string, visit func(content []byte) error) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	sizeBytes := min(info.Size(), MaxFileBytes)
	if err := s.readBudget.Acquire(ctx, sizeBytes); err != nil {
		return err
	}
	defer s.readBudget.Release(sizeBytes)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return visit(content)
}

// FindPath returns the path of one of the account's files.
func (s *Store) FindPath(accountID, id string) (string, error) {
	file, exists, err := GetFileTable(accountID).Get(s.records, id)
	if !exists || !idPattern.MatchString(id) {
		return "", cmp.Or[error](err, apiv1.NewInvalidRequest("your workspace has no file %.40q; it may have been removed", id))
	}
	if _, err := os.Stat(s.getPath(accountID, id)); err != nil && s.RepairFile != nil {
		s.RepairFile(context.Background(), accountID+"/"+id) // It has a timeout.
	}
	if _, err := os.Stat(s.getPath(accountID, id)); err != nil {
		return "", apiv1.NewInvalidRequest("the stored copy of %q is missing; add the file again", file.GetName())
	}
	return s.getPath(accountID, id), nil
}

// VisitFile calls visit with the content of a file, once there is memory for it. A wrong checksum is an error.
func (s *Store) VisitFile(ctx context.Context, accountID, id string, visit func(content []byte) error) error {
	path, findErr := s.FindPath(accountID, id)
	file, exists, err := GetFileTable(accountID).Get(s.records, id)
	if err := cmp.Or(findErr, err); err != nil {
		return err
	}
	isDamaged := false
	visitIntact := func(content []byte) error {
		if isDamaged = exists && !isIntact(file, content); isDamaged {
			return apiv1.NewInvalidRequest("the stored copy of %q is damaged; add the file again", file.GetName())
		}
		return visit(content)
	}
	if err := s.visitPath(ctx, path, visitIntact); !isDamaged || s.RepairFile == nil {
		return err
	}
	s.RepairFile(ctx, accountID+"/"+id)
	return s.visitPath(ctx, path, visitIntact)
}

// isIntact accepts any content for a recovered file, which has no checksum.
func isIntact(file *apiv1.WorkspaceFile, content []byte) bool {
	return file.Checksum == nil || file.GetChecksum() == crc32.ChecksumIEEE(content)
}

// ReadThumbnail returns the JPEG thumbnail of one of the account's files. It replaces one that is missing or damaged.
func (s *Store) ReadThumbnail(ctx context.Context, accountID, id string) ([]byte, error) {
	path, err := s.FindPath(accountID, id)
	if err != nil {
		return nil, err
	}
	if thumbnail, err := blobfile.Read(path + thumbnailSuffix); err == nil {
		return thumbnail, nil
	}
	var thumbnail bytes.Buffer
	if err := s.VisitFile(ctx, accountID, id, func(content []byte) error { return writeThumbnail(ctx, &thumbnail, content) }); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, err := s.FindPath(accountID, id); err != nil {
		return nil, err
	}
	if err := blobfile.WriteUnsynced(path+thumbnailSuffix, thumbnail.Bytes()); err != nil {
		s.logger.Warn("cannot store a thumbnail", "error", err)
	}
	return thumbnail.Bytes(), nil
}

// RemoveFiles durably deletes files. It ignores unknown IDs.
func (s *Store) RemoveFiles(accountID string, ids []string) (*apiv1.Workspace, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.records.Update(func(batch *records.Batch) error {
		files, err := GetFileTable(accountID).List(batch)
		for _, id := range ids {
			if files[id] != nil {
				GetFileTable(accountID).Delete(batch, id)
			}
		}
		batch.UseReserve() // A removal frees space.
		return err
	})
	if err := cmp.Or(err, s.reconcileDirectory(accountID)); err != nil {
		return nil, err
	}
	return s.GetWorkspace(accountID)
}
