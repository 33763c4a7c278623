package teacher

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/registration"
)

// A checkpoint is, in little-endian order:
//
//	SHA-256  of the run's pairs, seed and step count and of the remaining fields, so no other run accepts it
//	uint32   step index
//	uint32   warp count
//	float32  the warps, the live generator, the critic, the optimizer's moments and the losses' statistics
//	bytes    the encoded teacher at the moving average

func (r *run) computeDigest(body []byte) []byte {
	digest := sha256.New()
	fmt.Fprintln(digest, r.live.getVersion(), r.options.Seed, r.plan, r.pairs.Size, r.pairs.GetCount())
	digest.Write(r.getPairsDigest())
	digest.Write(r.startDigest[:])
	digest.Write(body)
	return digest.Sum(nil)
}

// getPairsDigest caches its result, because the pairs are a hundred times as large as a checkpoint.
func (r *run) getPairsDigest() []byte {
	if r.pairsDigest == nil {
		digest := sha256.New()
		for index := range r.pairs.GetCount() {
			digest.Write(r.pairs.GetPhoto(index))
			digest.Write(r.pairs.GetSketch(index))
		}
		r.pairsDigest = digest.Sum(nil)
	}
	return r.pairsDigest
}

func (r *run) listState(warps []registration.Warp) (state [][]float32) {
	for index := range warps {
		state = append(state, warps[index][0][:], warps[index][1][:])
	}
	for _, parameter := range slices.Concat(r.live.ListParameters(), r.critic.parameters, r.optimizer.Moments) {
		state = append(state, parameter.Values)
	}
	for index := range r.lossHistories {
		state = append(state, r.lossHistories[index].keys[:], r.lossHistories[index].losses[:])
	}
	return append(state, r.inkMeans[:], r.typicalLineInk[:], r.meanErrors, r.cropErrors[:])
}

func (r *run) encodeCheckpoint() []byte {
	body := binary.LittleEndian.AppendUint32(nil, uint32(r.stepIndex))
	body = binary.LittleEndian.AppendUint32(body, uint32(len(r.warps)))
	body = append(appendFloats(body, slices.Concat(r.listState(r.warps)...)), r.average.Encode()...)
	return append(r.computeDigest(body), body...)
}

// restoreCheckpoint reports whether checkpoint is intact and belongs to this run. If not, r is unchanged.
func (r *run) restoreCheckpoint(checkpoint []byte) bool {
	if len(checkpoint) < sha256.Size+8 || !bytes.Equal(checkpoint[:sha256.Size], r.computeDigest(checkpoint[sha256.Size:])) {
		return false
	}
	body := checkpoint[sha256.Size:]
	warps := make([]registration.Warp, binary.LittleEndian.Uint32(body[4:]))
	state := r.listState(warps)
	values := slices.Concat(state...)
	remaining, err := readFloats(values, body[8:])
	if err != nil {
		return false
	}
	average, err := Decode(remaining)
	if err != nil || !average.Finder.IsPublic() {
		return false
	}
	for _, destination := range state {
		values = values[copy(destination, values):]
	}
	r.average, r.warps, r.stepIndex = average, warps, int(binary.LittleEndian.Uint32(body))
	r.optimizer.StepCount = r.stepIndex
	return true
}
