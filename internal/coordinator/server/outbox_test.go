package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestEventWaitsBrieflyForTheReplyToAnotherMix(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, mix := newOutbox(func() {}), &apiv1.Mix{Spec: &apiv1.MixSpec{Number: 1}}
		requireResponse := func(expectedDelay time.Duration, replyCount int) {
			startTime := time.Now()
			<-queue.hasContent
			response, _ := queue.takeResponse()
			require.Equal(t, expectedDelay, time.Since(startTime))
			require.Len(t, response.GetEvents(), 1)
			require.Len(t, response.GetReplies(), replyCount)
		}
		queue.addEvent(mix, nil)
		requireResponse(0, 0)
		queue.expectReply(2)
		queue.addEvent(mix, nil)
		requireResponse(maxEventDelay, 0)
		queue.addEvent(mix, nil)
		time.AfterFunc(maxEventDelay/2, func() { queue.addReply(2, new(apiv1.Reply)) })
		requireResponse(maxEventDelay/2, 1)
	})
}
