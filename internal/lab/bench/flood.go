package bench

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// FloodKinds are the values of Config.FloodKind: the whole catalogue, profiles of 60 KB, repeated small uploads, repeated offers of
// a large one, and sessions that name the most mixes.
var FloodKinds = []string{"reads", "commands", "uploads", "offers", "sessions"}

const (
	// floodConnectionCount is per node. Each has one call in progress.
	floodConnectionCount = 32
	floodBatchCount      = 8
)

// FloodReport compares the other studios' latency in the two halves of a run.
type FloodReport struct {
	Before      Latency `json:"before"`
	During      Latency `json:"during"`
	ServedCount uint64  `json:"served"`
	// RefusedCount requests were refused as an overload, the last of them with Refusal.
	RefusedCount uint64 `json:"refused"`
	Refusal      string `json:"refusal"`
}

// flood is a faulty studio, which repeats a request at once whatever the answer.
type flood struct {
	run         *run
	credentials *pki.Credentials
	// upload is a valid delta for the studio's own mix.
	upload                    *apiv1.Upload
	servedCount, refusedCount atomic.Uint64
	lastRefusal               atomic.Pointer[apiv1.Refusal]
}

type floodClient = apiv1connect.CoordinatorServiceClient

func (r *run) prepareFlood(ctx context.Context, _ int) (err error) {
	id := r.getStudioID(r.StudioCount)
	r.studios, r.flood = append(r.studios, &studio{id: id}), &flood{run: r}
	if r.flood.credentials, err = r.enrollStudio(ctx, id); err != nil {
		return err
	}
	service, closeConnection := r.flood.newClient(r.flood.credentials.GetAddresses()[0])
	defer closeConnection()
	created, err := service.CreateMix(ctx, connect.NewRequest(&apiv1.CreateMixRequest{Request: &apiv1.MixRequest{
		Id: "flood", Model: r.layout.GetManifest().GetName(), HeadKey: make([]byte, headKeyBytes),
		Cohort: []*apiv1.Share{{Studio: id, WeightPpm: 1}, {Studio: r.getStudioID(0), WeightPpm: 1}},
	}}))
	if err == nil {
		r.flood.upload = &apiv1.Upload{
			Header:  &apiv1.DeltaHeader{Mix: created.Msg.GetMix().GetSpec().GetNumber(), Round: 1},
			Payload: new(mix).generateDelta(nil, r.layout, 0, slotKey{}),
		}
	}
	return err
}

func (f *flood) newClient(address string) (_ floodClient, closeConnection func()) {
	transport := &http.Transport{
		TLSClientConfig: f.credentials.GetClientTLS().Clone(), ForceAttemptHTTP2: true,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return f.run.Dial(ctx, address) },
	}
	return apiv1connect.NewCoordinatorServiceClient(&http.Client{Transport: transport}, "https://"+address), transport.CloseIdleConnections
}

// sendRequests floods every node from startTime until ctx ends.
func (f *flood) sendRequests(ctx context.Context, startTime time.Time) {
	_ = clock.SleepUntil(ctx, startTime)
	send := map[string]func(context.Context, floodClient) error{
		"reads": readCatalog, "commands": setLargeProfile, "uploads": f.repeatUploads, "offers": f.sendOffer, "sessions": openLargeSession,
	}[f.run.FloodKind]
	var senders sync.WaitGroup
	for _, address := range slices.Repeat(f.credentials.GetAddresses(), floodConnectionCount) {
		senders.Go(func() {
			service, closeConnection := f.newClient(address)
			defer closeConnection()
			for ctx.Err() == nil {
				callCtx, cancel := context.WithCancel(ctx)
				f.recordResult(send(callCtx, service))
				cancel()
			}
		})
	}
	senders.Wait()
}

func (f *flood) recordResult(err error) {
	if refusal := cmp.Or(apiv1.FindRefusal(err), rpc.DecodeRefusal(err)); refusal.GetCode() == apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED {
		f.refusedCount.Add(1)
		f.lastRefusal.Store(refusal)
	} else if err == nil || refusal != nil {
		f.servedCount.Add(1)
	}
}

func (f *flood) buildReport(window *recorder) *FloodReport {
	report := &FloodReport{ServedCount: f.servedCount.Load(), RefusedCount: f.refusedCount.Load(), Refusal: f.lastRefusal.Load().GetMessage()}
	report.Before, report.During = window.summarizeHalves()
	return report
}

func readCatalog(ctx context.Context, service floodClient) error {
	_, err := service.ListPartners(ctx, connect.NewRequest(new(apiv1.ListPartnersRequest)))
	return err
}

func setLargeProfile(ctx context.Context, service floodClient) error {
	profile := &apiv1.StudioProfile{Styles: slices.Repeat([]*apiv1.StyleProfile{{Description: strings.Repeat("x", 1000)}}, 60)}
	_, err := service.SetProfile(ctx, connect.NewRequest(&apiv1.SetProfileRequest{Profile: profile}))
	return err
}

// repeatUploads sends batches without waiting for their replies, until the session fails.
func (f *flood) repeatUploads(ctx context.Context, service floodClient) error {
	stream := service.OpenSession(ctx)
	defer func() { _ = stream.CloseResponse() }()
	go func() {
		defer func() { _ = stream.CloseRequest() }()
		message := &apiv1.SessionRequest{
			Hello: &apiv1.Hello{ProtocolVersion: apiv1.ProtocolVersion}, Uploads: slices.Repeat([]*apiv1.Upload{f.upload}, floodBatchCount),
		}
		for stream.Send(message) == nil {
			message.Hello = nil
		}
	}()
	for {
		response, err := stream.Receive()
		if err != nil {
			return err
		}
		for _, reply := range response.GetReplies() {
			f.recordResult(convertRefusal(reply.GetRefusal()))
		}
	}
}

func convertRefusal(refusal *apiv1.Refusal) error {
	if refusal == nil {
		return nil
	}
	return refusal
}

// sendOffer offers a delta for a round that is not open.
func (f *flood) sendOffer(ctx context.Context, service floodClient) error {
	stream := service.UploadDelta(ctx)
	defer func() { _, _ = stream.CloseRequest(), stream.CloseResponse() }()
	_ = stream.Send(&apiv1.UploadDeltaRequest{Offer: &apiv1.Offer{ // Receive reports a failure.
		Header:    &apiv1.DeltaHeader{Mix: f.upload.GetHeader().GetMix(), Round: 2, BaseVersion: 1},
		SizeBytes: uint64(len(f.upload.GetPayload())), Digest: model.Digest(f.upload.GetPayload()), ClientToken: 1,
	}})
	response, err := stream.Receive()
	return errors.Join(err, convertRefusal(response.GetRefusal()))
}

func openLargeSession(ctx context.Context, service floodClient) error {
	stream := service.OpenSession(ctx)
	defer func() { _, _ = stream.CloseRequest(), stream.CloseResponse() }()
	_ = stream.Send(&apiv1.SessionRequest{Hello: &apiv1.Hello{ // Receive reports a failure.
		ProtocolVersion: apiv1.ProtocolVersion, IsSubscribed: true, HeldMixes: &apiv1.HeldMixes{
			NumberIncrements: slices.Repeat([]uint64{1}, apiv1.MaxKnownMixCount),
			Versions:         make([]uint32, apiv1.MaxKnownMixCount), StatusChecksums: make([]uint32, apiv1.MaxKnownMixCount),
		},
	}})
	for {
		if response, err := stream.Receive(); err != nil || response.GetIsSynchronized() {
			return err
		}
	}
}
