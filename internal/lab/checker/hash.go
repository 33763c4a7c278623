package checker

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// hashFields returns the SHA-256 of fields: a number as 8 big-endian bytes, and a string as its length and its bytes.
func hashFields(fields ...any) string {
	var input []byte
	for _, field := range fields {
		switch value := field.(type) {
		case string:
			input = append(binary.BigEndian.AppendUint64(input, uint64(len(value))), value...)
		case int:
			input = binary.BigEndian.AppendUint64(input, uint64(value))
		case uint32:
			input = binary.BigEndian.AppendUint64(input, uint64(value))
		case uint64:
			input = binary.BigEndian.AppendUint64(input, value)
		default:
			panic(fmt.Sprintf("checker: cannot hash a field of type %T", field))
		}
	}
	digest := sha256.Sum256(input)
	return string(digest[:])
}

func hashModel(model *event) string {
	manifest := model.Manifest
	fields := []any{"sketchmix model 1", manifest.GetName(), manifest.GetRoundTimeoutMs(), len(manifest.GetTensors())}
	for _, tensor := range manifest.GetTensors() {
		fields = append(fields, tensor.GetName(), int(tensor.GetKind()), tensor.GetFractionBits(), tensor.GetMaxDeltaNorm(),
			tensor.GetQuantizerStepPermille(), len(tensor.GetShape()))
		for _, dimension := range tensor.GetShape() {
			fields = append(fields, dimension)
		}
	}
	fields = append(fields, len(manifest.GetPhases()))
	for _, phase := range manifest.GetPhases() {
		fields = append(fields, phase.GetRoundCount(), len(phase.GetTensors()))
		for _, name := range phase.GetTensors() {
			fields = append(fields, name)
		}
	}
	fields = append(fields, string(model.Payload.Digest), string(model.Rows[0].Payload.Digest))
	if manifest.GetMomentumPermille() > 0 {
		fields = append(fields, manifest.GetMomentumPermille())
	}
	return hashFields(fields...)
}

func hashGenesis(spec *apiv1.MixSpec, modelDigest string) string {
	request := spec.GetRequest()
	fields := []any{
		"sketchmix genesis 1", request.GetId(), request.GetModel(), request.GetDesigner(), spec.GetNumber(), request.GetBudgetBytes(),
		len(request.GetCohort()),
	}
	for _, share := range request.GetCohort() {
		fields = append(fields, share.GetStudio(), share.GetWeightPpm())
	}
	if fields = append(fields, modelDigest); spec.IsSealed() {
		fields = append(fields, string(request.GetHeadKey()), request.GetRoundCount())
		for _, share := range request.GetCohort() {
			fields = append(fields, share.GetStyle())
		}
	}
	return hashFields(fields...)
}

func hashReceipt(previousHash []byte, receipt *apiv1.Receipt) string {
	catchUpFlag := 0
	if receipt.GetIsCatchUp() {
		catchUpFlag = 1
	}
	fields := []any{
		"sketchmix receipt 1", string(previousHash), receipt.GetRound(), receipt.GetVersion(), receipt.GetPhase(), receipt.GetQuorum(),
		catchUpFlag, len(receipt.GetContributions()),
	}
	for _, contribution := range receipt.GetContributions() {
		fields = append(fields, contribution.GetMemberIndex(), string(contribution.GetDigest()))
	}
	fields = append(fields, string(receipt.GetUpdateDigest()))
	for _, preview := range receipt.GetPreviews() {
		fields = append(fields, preview.GetMemberIndex(), string(preview.GetDigest()))
	}
	if digest := receipt.GetMergedUpdateDigest(); len(digest) > 0 {
		fields = append(fields, string(digest))
	}
	return hashFields(fields...)
}
