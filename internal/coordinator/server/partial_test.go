package server

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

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

func TestForwardedPartsAreJoinedWithoutAGapAndDiscarded(t *testing.T) {
	server, key := new(Server), partialBodyKey{studio: "a", digest: string(make([]byte, 32)), sizeBytes: 8}
	sendParts := func() {
		for _, note := range [][]byte{
			encodeNote(key, 2, []byte("xx")), encodeNote(key, 0, []byte("abc")), encodeNote(key, 2, []byte("cde")), encodeNote(key, 0, []byte("a")),
			encodeNote(key, 6, []byte("xx")), encodeNote(key, 5, []byte("long")), encodeNote(key, 0, nil)[:noteHeaderBytes], nil,
		} {
			server.handleNote(note)
		}
	}
	sendParts()
	require.Equal(t, "abcde", string(server.partialBodies.takeBody(key)))
	sendParts()
	server.handleNote(encodeNote(key, 0, nil))
	require.Empty(t, server.partialBodies.bodies)
}

// noteCounter is a noteSender without peers.
type noteCounter struct {
	noteSender
	count int
}

func (c *noteCounter) BroadcastNote([]byte) { c.count++ }

func TestSmallChunksShareANote(t *testing.T) {
	notes := new(noteCounter)
	server := &Server{notes: notes, forwardingLimiter: rate.NewLimiter(rate.Inf, 0), directory: new(directory)}
	server.directory.featureLevel.Store(5)
	upload := &largeUpload{call: &call{studio: newStudio("a")}, server: server, canResume: true}
	body := &bodyProgress{lastChunkTime: time.Time{}.Add(forwardingDelay)}
	for range 3 * minForwardedBytes {
		body.payload = append(body.payload, 0)
		upload.forwardBody(body)
	}
	require.Equal(t, 3, notes.count)
}
