package model

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// hashInput is an unambiguous serialization. Protobuf is not used, because its bytes may change between releases.
type hashInput []byte

func (h *hashInput) addNumbers(numbers ...uint64) {
	for _, number := range numbers {
		*h = binary.BigEndian.AppendUint64(*h, number)
	}
}

func (h *hashInput) addBytes(data []byte) {
	h.addNumbers(uint64(len(data)))
	*h = append(*h, data...)
}

func (h *hashInput) addStrings(texts ...string) {
	for _, text := range texts {
		h.addBytes([]byte(text))
	}
}

// Digest returns the SHA-256 of payload.
func Digest(payload []byte) []byte {
	digest := sha256.Sum256(payload)
	return digest[:]
}

func hashModel(model *apiv1.Model) []byte {
	manifest := model.GetManifest()
	var input hashInput
	input.addStrings("sketchmix model 1", manifest.GetName())
	input.addNumbers(manifest.GetRoundTimeoutMs(), uint64(len(manifest.GetTensors())))
	for _, tensor := range manifest.GetTensors() {
		input.addStrings(tensor.GetName())
		input.addNumbers(uint64(tensor.GetKind()), uint64(tensor.GetFractionBits()), tensor.GetMaxDeltaNorm(),
			uint64(tensor.GetQuantizerStepPermille()), uint64(len(tensor.GetShape())))
		for _, dimension := range tensor.GetShape() {
			input.addNumbers(uint64(dimension))
		}
	}
	input.addNumbers(uint64(len(manifest.GetPhases())))
	for _, phase := range manifest.GetPhases() {
		input.addNumbers(uint64(phase.GetRoundCount()), uint64(len(phase.GetTensors())))
		input.addStrings(phase.GetTensors()...)
	}
	input.addBytes(Digest(model.GetInitialShared()))
	input.addBytes(Digest(model.GetInitialRow()))
	if momentum := manifest.GetMomentumPermille(); momentum > 0 {
		input.addNumbers(uint64(momentum))
	}
	return Digest(input)
}

// HashGenesis returns the hash of version 0 of a mix. request holds the effective budget, as in MixSpec.
func HashGenesis(number uint64, request *apiv1.MixRequest, modelDigest []byte) []byte {
	var input hashInput
	input.addStrings("sketchmix genesis 1", request.GetId(), request.GetModel(), request.GetDesigner())
	input.addNumbers(number, uint64(request.GetBudgetBytes()), uint64(len(request.GetCohort())))
	for _, share := range request.GetCohort() {
		input.addStrings(share.GetStudio())
		input.addNumbers(uint64(share.GetWeightPpm()))
	}
	input.addBytes(modelDigest)
	if len(request.GetHeadKey()) > 0 {
		input.addBytes(request.GetHeadKey())
		input.addNumbers(uint64(request.GetRoundCount()))
		for _, share := range request.GetCohort() {
			input.addStrings(share.GetStyle())
		}
	}
	return Digest(input)
}

// HashReceipt returns the hash of the version that receipt creates. It ignores receipt.Hash.
func HashReceipt(previousHash []byte, receipt *apiv1.Receipt) []byte {
	var catchUpFlag uint64
	if receipt.GetIsCatchUp() {
		catchUpFlag = 1
	}
	input := make(hashInput, 0, 512)
	input.addStrings("sketchmix receipt 1")
	input.addBytes(previousHash)
	input.addNumbers(uint64(receipt.GetRound()), uint64(receipt.GetVersion()), uint64(receipt.GetPhase()),
		uint64(receipt.GetQuorum()), catchUpFlag, uint64(len(receipt.GetContributions())))
	for _, contribution := range receipt.GetContributions() {
		input.addNumbers(uint64(contribution.GetMemberIndex()))
		input.addBytes(contribution.GetDigest())
	}
	input.addBytes(receipt.GetUpdateDigest())
	for _, preview := range receipt.GetPreviews() {
		input.addNumbers(uint64(preview.GetMemberIndex()))
		input.addBytes(preview.GetDigest())
	}
	// Its length exceeds every member index, so it cannot be taken for a preview.
	if digest := receipt.GetMergedUpdateDigest(); len(digest) > 0 {
		input.addBytes(digest)
	}
	return Digest(input)
}

// VerifyVersion checks that version follows previousHash and that its payloads are those that its receipt names.
func VerifyVersion(previousHash []byte, version *apiv1.Version) error {
	receipt := version.GetReceipt()
	if expected := HashReceipt(previousHash, receipt); !bytes.Equal(receipt.GetHash(), expected) {
		return fmt.Errorf("version %d has hash %x, expected %x after hash %x",
			receipt.GetVersion(), receipt.GetHash(), expected, previousHash)
	}
	hasUpdate := len(receipt.GetUpdateDigest()) > 0 || len(version.GetUpdate()) > 0
	if hasUpdate && !bytes.Equal(Digest(version.GetUpdate()), receipt.GetUpdateDigest()) {
		return fmt.Errorf("the update of version %d has digest %x, expected %x",
			receipt.GetVersion(), Digest(version.GetUpdate()), receipt.GetUpdateDigest())
	}
	unmatched := slices.Concat(receipt.GetContributions(), receipt.GetPreviews())
	for _, row := range version.GetRows() {
		digest := Digest(row.GetPayload())
		index := slices.IndexFunc(unmatched, func(contribution *apiv1.Contribution) bool {
			return contribution.GetMemberIndex() == row.GetMemberIndex() && bytes.Equal(contribution.GetDigest(), digest)
		})
		if index < 0 {
			return fmt.Errorf("version %d has a row of member %d with digest %x that is repeated or not in its receipt",
				receipt.GetVersion(), row.GetMemberIndex(), digest)
		}
		unmatched = slices.Delete(unmatched, index, index+1)
	}
	return nil
}
