package drawing

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strconv"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/retired"
	"github.com/sketchmix/sketchmix/internal/model/safetensors"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// checksumKey has the result of computeChecksum. Exports of 2f407166 and earlier lack it.
const checksumKey = "sketchmix_checksum"

// IsBuiltIn reports whether the generators of a model draw without an external trainer.
func IsBuiltIn(modelName string) bool {
	_, isBuiltIn := gan.GetImageSize(modelName)
	return isBuiltIn
}

// ExportGenerator returns a safetensors file, in consecutive parts, whose default blend and seed are those of request. An
// external model's tensors are not copied.
func ExportGenerator(spec *apiv1.MixSpec, stored *storepb.Generator, request *apiv1.ExportGeneratorRequest) ([][]byte, error) {
	described := NewGenerator(nil, spec, stored.GetInfo())
	weights, err := described.resolveWeights(request.GetWeights())
	if err := cmp.Or(described.checkExport(), err); err != nil {
		return nil, err
	}
	metadata := described.buildMetadata(weights, request.GetSeed())
	if !IsBuiltIn(spec.GetRequest().GetModel()) {
		header, data, err := safetensors.AddMetadata(stored.GetGenerator(), metadata)
		return [][]byte{header, data}, err
	}
	generator, err := gan.LoadGenerator(stored.GetGenerator())
	if err == nil && weights != nil {
		generator, err = generator.ReplaceWeights(weights)
	}
	if err != nil {
		return nil, err
	}
	maps.Copy(metadata, generator.GetMetadata())
	file, err := encodeExport(generator.GetTensors(), metadata)
	return [][]byte{file}, err
}

// encodeExport adds checksumKey to metadata.
func encodeExport(tensors []model.NamedTensor, metadata map[string]string) ([]byte, error) {
	metadata[checksumKey] = computeChecksum(tensors)
	return safetensors.EncodeTensors(tensors, metadata)
}

// computeChecksum returns the CRC-32 of the values of tensors, in the order of their names, as little-endian float32.
func computeChecksum(tensors []model.NamedTensor) string {
	checksum := crc32.NewIEEE()
	byName := func(first, second model.NamedTensor) int { return cmp.Compare(first.Name, second.Name) }
	for _, tensor := range slices.SortedFunc(slices.Values(tensors), byName) {
		_ = binary.Write(checksum, binary.LittleEndian, tensor.Values) // A hash returns no error.
	}
	return fmt.Sprintf("%08x", checksum.Sum32())
}

// ImportGenerator is the inverse of ExportGenerator for a built-in model.
func ImportGenerator(file []byte) (*Generator, error) {
	metadata, err := safetensors.DecodeMetadata(file)
	if err != nil {
		return nil, err
	}
	if !IsBuiltIn(metadata[modelKey]) {
		return nil, fmt.Errorf("its %s is %.80q, and only the export of a built-in model draws without an agent",
			modelKey, metadata[modelKey])
	}
	if _, isRetired := retired.GetImageSize(metadata[modelKey]); isRetired {
		if metadata, err = completeRetiredMetadata(metadata); err != nil {
			return nil, err
		}
	}
	tensors, err := safetensors.DecodeTensors(file)
	if err != nil {
		return nil, err
	}
	if expected := metadata[checksumKey]; expected != "" && computeChecksum(tensors) != expected {
		return nil, fmt.Errorf("it is damaged, because its weights differ from its %s; export it again", checksumKey)
	}
	generator, err := gan.LoadGeneratorFromTensors(tensors, metadata)
	if err != nil {
		return nil, err
	}
	provenance := map[string]string{}
	for _, key := range []string{mixIDKey, mixNumberKey, modelKey, revisionsKey, seedKey, versionKey, weightsKey} {
		provenance[key] = metadata[key]
	}
	return newGenerator(generator, generator.GetMembers(), provenance), nil
}

// completeRetiredMetadata adds the generator's header, which an export of release 1dd2685 lacks, from its provenance.
func completeRetiredMetadata(metadata map[string]string) (map[string]string, error) {
	var labels []string
	var weights []float64
	for share := range strings.SplitSeq(metadata[weightsKey], ",") {
		label, text, _ := strings.Cut(share, "=")
		weight, err := strconv.ParseFloat(text, 64)
		if err != nil {
			return nil, fmt.Errorf("its %s has the entry %.80q, expected STUDIO=WEIGHT", weightsKey, share)
		}
		labels, weights = append(labels, label), append(weights, weight)
	}
	completed := gan.BuildRetiredMetadata(metadata[modelKey], labels, weights)
	maps.Copy(completed, metadata)
	return completed, nil
}
