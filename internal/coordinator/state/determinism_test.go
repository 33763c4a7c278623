package state_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// MarshalVT encodes a map in random order, so replicas would store and hash different bytes.
func TestCommandsAndRecordsContainNoMap(t *testing.T) {
	isVisited := map[protoreflect.FullName]bool{}
	var checkMessage func(protoreflect.MessageDescriptor)
	checkMessage = func(message protoreflect.MessageDescriptor) {
		if isVisited[message.FullName()] {
			return
		}
		isVisited[message.FullName()] = true
		for index := range message.Fields().Len() {
			if field := message.Fields().Get(index); assert.False(t, field.IsMap(), "%s", field.FullName()) && field.Message() != nil {
				checkMessage(field.Message())
			}
		}
	}
	statePackage := new(statepb.Command).ProtoReflect().Descriptor().ParentFile().Package()
	protoregistry.GlobalFiles.RangeFilesByPackage(statePackage, func(file protoreflect.FileDescriptor) bool {
		for index := range file.Messages().Len() {
			checkMessage(file.Messages().Get(index))
		}
		return true
	})
	require.Contains(t, isVisited, new(statepb.CommittedVersions).ProtoReflect().Descriptor().FullName())
	checkMessage(new(apiv1.Receipt).ProtoReflect().Descriptor())
	checkMessage(new(apiv1.Version).ProtoReflect().Descriptor())
	checkMessage(new(apiv1.AuditEvent).ProtoReflect().Descriptor())
}

func TestReplicasAgreeAfterALossyRecoveryWithLiveMixes(t *testing.T) {
	computeCommitToken := func() uint64 {
		f := newFixture(t, 2, 1)
		f.requireApplied(newRaiseLevel(4))
		for range 20 {
			f.createMix("a", "b")
		}
		lost := state.BuildLostHistory(&apiv1.StartRecoveryRequest{}, f.readRoster())
		lost.CommittedVersions = f.machine.ListCommittedVersions()
		f.requireApplied(newRollbackTick(lost))
		point, err := f.machine.GetCommitPoint(f.store, "a")
		require.NoError(t, err)
		return point.GetToken()
	}
	expected := computeCommitToken()
	for range 5 {
		require.Equal(t, expected, computeCommitToken())
	}
}

func TestCommittedVersionHasTheEncodingOfAMapEntry(t *testing.T) {
	f := newFixture(t, 2, 1)
	f.createMix("a", "b")
	mapWithVersionZero := []byte{0x0a, 4, 0x08, 1, 0x10, 0}
	decoded := new(statepb.CommittedVersions)
	require.NoError(t, decoded.UnmarshalVT(mapWithVersionZero))
	for _, versions := range []*statepb.CommittedVersions{decoded, f.machine.ListCommittedVersions()} {
		encoded, err := versions.MarshalVT()
		require.NoError(t, err)
		require.Equal(t, mapWithVersionZero, encoded)
	}
}
