// Package witness presents a studio's pinned generation to every node. That stops a node with an outdated history, lets a
// restarted one serve, and tells the cluster that the studio has pinned its generation.
package witness

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/common/nodepool"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const (
	// checkInterval is the period at which a Witness looks for a reason to call. The look uses no network.
	checkInterval = time.Second
	// maxRetryInterval bounds how long a returning node goes without the pin.
	maxRetryInterval = time.Minute
	// callTimeout covers a handshake and two calls on a congested uplink.
	callTimeout = 15 * time.Second
	// minWaitDuration exceeds the wait of nodes that are merely restarted one after another.
	minWaitDuration = 10 * time.Second
)

// Config configures a Witness.
type Config struct {
	Credentials *pki.Credentials
	// Dial is nil for direct connections.
	Dial client.DialFunc
	// GetGeneration is that of the studio's client.
	GetGeneration func() string
	Logger        *slog.Logger
}

// Witness calls the nodes when the studio's session shows another generation, or a node that waits or is outdated.
type Witness struct {
	config Config

	mutex sync.Mutex // guards the fields below
	// nodes holds every address that this process has known, because a former node may return.
	nodes map[string]*nodeState
	// recordedGeneration is that of the trigger of the latest call that the cluster has recorded.
	recordedGeneration string
}

// trigger changes whenever the nodes must be called again.
type trigger struct {
	generation string
	alertCount uint64
}

type nodeState struct {
	// attempted and completed are the triggers of the latest call, and of the latest that needs no repetition.
	attempted, completed trigger
	isCalling            bool
	// callTime is the earliest time for a call after a new trigger, and retryTime that for a repetition.
	callTime, retryTime time.Time
	retryInterval       time.Duration
	// waitDescription is that of the latest answer. All answers since waitStartTime have had one.
	waitDescription string
	waitStartTime   time.Time
}

// New returns a Witness that does nothing until Run.
func New(config Config) *Witness { return &Witness{config: config, nodes: map[string]*nodeState{}} }

// Run calls the nodes until ctx ends.
func (w *Witness) Run(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	var previous trigger
	for clock.Sleep(ctx, checkInterval) == nil {
		restoreSequence, _ := w.config.Credentials.GetPinnedEpoch() // A restore starts the generations again.
		current := trigger{fmt.Sprint(restoreSequence, " ", w.config.GetGeneration()), w.config.Credentials.CountPinAlerts()}
		w.mutex.Lock()
		if current != previous {
			previous = current
			w.addNodes(w.config.Credentials.GetAddresses())
		}
		for address, node := range w.nodes {
			if node.isDue(current, time.Now()) {
				node.isCalling, node.attempted = true, current
				calls.Go(func() { w.callNode(ctx, address, node) })
			}
		}
		w.mutex.Unlock()
	}
}

func (n *nodeState) isDue(current trigger, now time.Time) bool {
	return !n.isCalling && current != n.completed && !now.Before(n.callTime) && (current != n.attempted || !now.Before(n.retryTime))
}

func (w *Witness) addNodes(addresses []string) {
	for _, address := range addresses {
		if w.nodes[address] == nil {
			w.nodes[address] = &nodeState{}
		}
	}
}

func (w *Witness) callNode(ctx context.Context, address string, node *nodeState) {
	startTime := time.Now()
	response, err := w.presentPin(ctx, address)
	if errors.Is(err, pki.ErrRevoked) { // A restore may have replaced the node without its knowledge.
		_ = w.config.Credentials.ExchangeRevocationList(ctx, nodepool.SelectDialer(w.config.Dial), address)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.addNodes(response.GetReplacedAddresses())
	if response.GetIsRecorded() {
		w.recordedGeneration = node.attempted.generation
	}
	if node.waitDescription == "" || startTime.Sub(node.callTime) >= callTimeout {
		node.waitStartTime = startTime
	}
	node.isCalling, node.waitDescription = false, response.GetWaitDescription()
	// A slow uplink keeps most of its time for the session.
	node.callTime = time.Now().Add(min(2*time.Since(startTime), callTimeout))
	node.retryInterval = min(max(2*node.retryInterval, checkInterval), maxRetryInterval)
	node.retryTime = time.Now().Add(node.retryInterval)
	// An ineligible home keeps calling, because an upgrade or a repeated addition of a standby can make it a witness.
	if err == nil && w.recordedGeneration == node.attempted.generation {
		node.completed, node.retryInterval = node.attempted, 0
	}
}

// presentPin calls twice. The first handshake can raise the pin, and the first answer has the nonce for a testimony.
func (w *Witness) presentPin(ctx context.Context, address string) (response *apiv1.PresentPinResponse, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	credentials := w.config.Credentials
	httpClient := nodepool.NewHTTPClient(credentials.GetProbeTLS(), w.config.Dial)
	defer httpClient.CloseIdleConnections()
	service := apiv1connect.NewGenerationServiceClient(httpClient, "https://"+address)
	for range 2 {
		pin, isWitness, err := credentials.GetPin()
		if err != nil {
			w.config.Logger.Warn("cannot store the cluster's generation", "error", err)
			return nil, err
		}
		request := &apiv1.PresentPinRequest{Pin: pin}
		if isWitness {
			request.WitnessNonce = response.GetWitnessNonce()
		}
		answer, err := service.PresentPin(ctx, connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		if response = answer.Msg; response.GetIsRecorded() {
			return response, credentials.MarkAsWitness()
		}
	}
	return response, nil
}

// DescribeWait says what the cluster waits for, or returns "". It is meaningful only while the studio has no session.
func (w *Witness) DescribeWait() string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var descriptions []string
	for _, node := range w.nodes {
		// While a node waits, the session's attempts cause a call every few seconds.
		if node.waitDescription != "" && node.callTime.Sub(node.waitStartTime) >= minWaitDuration && time.Since(node.callTime) < callTimeout {
			descriptions = append(descriptions, node.waitDescription)
		}
	}
	if len(descriptions) == 0 {
		return ""
	}
	return "the consortium's coordinator is down and may need its administrator: " + slices.Min(descriptions)
}
