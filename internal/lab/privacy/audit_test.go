package privacy

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/gan"
)

// audit accounts for every string and every byte string in a coordinator's messages. The rest are single integers.
type audit struct {
	t      *testing.T
	layout *model.Layout
	// memberCount is the length of a list that has a single integer per member.
	memberCount int
	// mixCount is that of a list with a single integer per mix.
	mixCount int
	// explained holds the values that may appear, and deltas those of them that were recomputed from a studio's base.
	explained, deltas map[string]bool
	// seenDeltas holds the deltas that appeared, by source.
	seenDeltas map[string]map[string]bool
	// violations holds "source: field" of each unexplained value.
	violations map[string]bool
	// hasSeenMergedUpdate is set once a message has held a merged update.
	hasSeenMergedUpdate bool
}

func newAudit(t *testing.T, definition *apiv1.Model, texts ...string) *audit {
	layout, err := model.NewLayout(definition)
	require.NoError(t, err)
	a := &audit{t: t, layout: layout, explained: map[string]bool{}, deltas: map[string]bool{}, violations: map[string]bool{},
		seenDeltas: map[string]map[string]bool{sourceRequest: {}, sourceLog: {}, sourceState: {}}}
	for _, tensor := range definition.GetManifest().GetTensors() {
		texts = append(texts, tensor.GetName())
	}
	for _, text := range append(texts, definition.GetManifest().GetName()) {
		a.explained[text] = true
	}
	a.explainValues(definition.GetInitialShared(), definition.GetInitialRow())
	return a
}

// explainValues allows each value and its digest.
func (a *audit) explainValues(values ...[]byte) {
	for _, value := range values {
		a.explained[string(value)], a.explained[string(model.Digest(value))] = true, true
	}
}

func (a *audit) checkMessage(encoded encodedMessage) {
	require.NoError(a.t, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded.data, encoded.message))
	if proto.Size(encoded.message) != len(encoded.data) {
		a.violations[encoded.source+": unknown or repeated field in "+string(proto.MessageName(encoded.message))] = true
	}
	require.NoError(a.t, protorange.Range(encoded.message.ProtoReflect(), func(path protopath.Values) error {
		last := path.Index(-1)
		if last.Step.Kind() == protopath.FieldAccessStep &&
			!a.isExplained(encoded.source, last.Step.FieldDescriptor(), last.Value) {
			a.violations[fmt.Sprintf("%s: %s", encoded.source, last.Step.FieldDescriptor().FullName())] = true
		}
		return nil
	}))
}

func TestAuditAllowsAReconnectionOneEntryPerMix(t *testing.T) {
	t.Parallel()
	for entryCount, violationCount := range map[int]int{1: 0, 2: 4} {
		entries := make([]uint32, entryCount)
		data, err := proto.Marshal(&apiv1.Hello{
			HashPrefixes: entries,
			HeldMixes:    &apiv1.HeldMixes{NumberIncrements: make([]uint64, entryCount), Versions: entries, StatusChecksums: entries},
		})
		require.NoError(t, err)
		result := newAudit(t, gan.ListTestModels()[0].Definition)
		result.mixCount = 1
		result.checkMessage(encodedMessage{sourceRequest, &apiv1.Hello{}, data})
		require.Len(t, result.violations, violationCount)
	}
}

func (a *audit) isExplained(source string, field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
	const publicKeyBytes = 91
	switch kind := field.Kind(); {
	case kind == protoreflect.MessageKind || field.FullName() == "sketchmix.v1.Tensor.shape":
		return true
	case field.FullName() == "sketchmix.state.v1.PinnedGeneration.key" || strings.HasSuffix(string(field.Name()), "_witness_key"):
		return len(value.String()) == len(state.FormatWitnessKey(make([]byte, sha256.Size)))
	case field.Name() == "reusing_mixes" || field.Name() == "origin_mixes" || field.Name() == "allowed_origins":
		return value.List().Len() == 1
	case source == sourceState && field.Parent().Name() == "MixUsage" && field.IsList():
		return kind == protoreflect.Uint64Kind && value.List().Len() == a.memberCount
	case field.FullName() == "sketchmix.v1.PauseMixesRequest.mixes":
		return value.List().Len() == 1 // An audit covers one mix.
	case field.Parent().Name() == "HeldMixes" || field.FullName() == "sketchmix.v1.Hello.hash_prefixes":
		return value.List().Len() <= a.mixCount // An agent that reconnects sends single integers for each live mix.
	case field.FullName() == "sketchmix.v1.StudioProfile.private_image_sizes": // An audited studio has images for one model.
		size := value.List().Get(0).Uint()
		return value.List().Len() == 1 && size <= 256 && size&(size-1) == 0
	case field.Name() == "ids":
		const maxRecordCount = 16 // A studio's join, its first scan, its pinned keys and a few commands. The IDs are random.
		return value.List().Len() <= maxRecordCount
	case kind == protoreflect.BytesKind && (field.Parent().Name() == "DecisionDigests" || field.Parent().Name() == "StyleDigest"):
		return len(value.Bytes()) <= sha256.Size
	case kind == protoreflect.StringKind && field.IsList():
		for i := range value.List().Len() {
			if !a.explained[value.List().Get(i).String()] {
				return false
			}
		}
		return true
	case field.IsList() || kind == protoreflect.FloatKind || kind == protoreflect.DoubleKind:
		return false
	case kind == protoreflect.StringKind:
		return a.explained[value.String()]
	case kind != protoreflect.BytesKind:
		return true
	case field.FullName() == "sketchmix.v1.MixRequest.sealed_own_styles":
		return string(value.Bytes()) == "\x00" || a.explained[string(value.Bytes())]
	case field.FullName() == "sketchmix.v1.GetRosterRequest.base_digest":
		return len(value.Bytes()) == sha256.Size // The administrator computes it from what a node has sent.
	case field.Name() == "public_key":
		return len(value.Bytes()) == publicKeyBytes
	case strings.HasSuffix(string(field.Name()), "_fingerprint"):
		return len(value.Bytes()) == sha256.Size
	}
	a.hasSeenMergedUpdate = a.hasSeenMergedUpdate || field.Name() == "merged_update"
	if a.deltas[string(value.Bytes())] {
		a.seenDeltas[source][string(value.Bytes())] = true
	}
	return a.explained[string(value.Bytes())]
}
