package server

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestPartialBodiesBeyondALimitDropTheOldest(t *testing.T) {
	const bodyBytes = apiv1.MaxBudgetBytes - 1
	var bodies partialBodies
	payload := make([]byte, bodyBytes)
	newKey := func(studio string, index int) partialBodyKey {
		return partialBodyKey{studio: studio, digest: fmt.Sprint(index)}
	}
	bodies.storeBody(newKey("quiet", 0), payload)
	for index := range 12 {
		bodies.storeBody(newKey("busy", index), payload)
	}
	require.Nil(t, bodies.takeBody(newKey("busy", 0)))
	require.Len(t, bodies.takeBody(newKey("busy", 1)), bodyBytes, "a studio can have 11 such bodies in progress")
	require.Len(t, bodies.takeBody(newKey("quiet", 0)), bodyBytes)

	const maxCount = maxPartialBytes / apiv1.MaxInlineBytes
	for index := range maxCount {
		bodies.storeBody(newKey(fmt.Sprint(index%100), index), payload[:1])
	}
	require.Len(t, bodies.bodies, maxCount)
	require.Nil(t, bodies.takeBody(newKey("busy", 11)))
}
