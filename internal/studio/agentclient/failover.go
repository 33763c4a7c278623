package agentclient

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/common/nodepool"
)

const (
	// TakeoverTimeout is how long a request waits for a studio with a standby to have an agent. A takeover takes at most 30 seconds.
	TakeoverTimeout = 45 * time.Second
	// probeInterval separates the probes of a home that has a request in progress, each of which may take probeTimeout.
	probeInterval, probeTimeout = time.Second, 3 * time.Second
	retryInterval               = 250 * time.Millisecond
	// absenceTimeout is how long a request waits while no home listens. It covers the start of a process.
	absenceTimeout = 4 * time.Second
	// successorSearchInterval follows a read that has found no successor of a cut-off agent.
	successorSearchInterval = time.Minute
)

// repeatableKey marks the context of a write that has one effect however often it is executed.
type repeatableKey struct{}

var errTakenOver = errors.New("the studio's agent now answers at another address")

// endpoint is one URL of a home.
type endpoint struct {
	url, token string
	transport  *http.Transport
}

func (e endpoint) sendRequest(ctx context.Context, request *http.Request) (*http.Response, error) {
	base, err := url.Parse(e.url)
	if err != nil {
		return nil, err
	}
	request = request.Clone(ctx)
	request.URL.Scheme, request.URL.Host, request.Host = base.Scheme, base.Host, ""
	request.Header.Set("Authorization", "Bearer "+e.token)
	return e.transport.RoundTrip(request)
}

// probeHome returns the error of a home that has no agent. A refusal of the token is an answer.
func (e endpoint) probeHome(ctx context.Context) (http.Header, error) {
	response, err := e.sendRequest(ctx, &http.Request{Method: http.MethodPost, URL: &url.URL{Path: ProbePath}, Header: http.Header{}})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if _, err = io.Copy(io.Discard, response.Body); response.Header.Get(NotActingHeader) != "" {
		err = errors.New("it is not the agent")
	}
	return response.Header, err
}

// failoverTransport sends each request to a home that has an agent. It repeats a request only if that was not executed, or is repeatable.
type failoverTransport struct {
	target Target
	// configured has the target's own URLs.
	configured []endpoint
	// requestCount gives each request and probe its ordinal.
	requestCount atomic.Uint64
	// agentOffTime is that of the first of the consecutive responses with AgentOffHeader, or nil.
	agentOffTime atomic.Pointer[time.Time]
	// failedSearchTime is when a read last found no successor of a cut-off agent, or nil.
	failedSearchTime atomic.Pointer[time.Time]
	// successorTimeout bounds that search.
	successorTimeout time.Duration

	mutex sync.Mutex // guards the fields below
	known knownHomes
	// answeredOrdinal is that of the request from which known is.
	answeredOrdinal uint64
	// endpoints is configured, and then the other URLs of known.
	endpoints []endpoint
}

func (f *failoverTransport) setKnownLocked(known knownHomes) {
	if known.header != f.known.header || f.endpoints == nil {
		f.endpoints = slices.Clone(f.configured)
		token, transport := f.target.getAccountToken(), f.target.newTransport(known.newTLS())
		for _, learned := range known.listURLs() {
			switch index := slices.IndexFunc(f.endpoints, func(other endpoint) bool { return other.url == learned }); {
			case !strings.HasPrefix(learned, "https://"):
			case index < 0:
				f.endpoints = append(f.endpoints, endpoint{learned, token, transport})
			case f.target.Fingerprint != "": // A new machine at that address has another certificate.
				f.endpoints[index].transport = transport
			}
		}
	}
	f.known = known
}

// listEndpoints begins with the one that has answered last. A loopback one stays first, because it also serves a cut-off agent's owner.
func (f *failoverTransport) listEndpoints() []endpoint {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index := max(0, slices.IndexFunc(f.endpoints, func(other endpoint) bool { return other.url == f.known.lastURL }))
	if strings.HasPrefix(f.target.URL, "http:") {
		index = 0
	}
	return slices.Concat(f.endpoints[index:], f.endpoints[:index])
}

func (f *failoverTransport) hasFurtherEndpoint() bool { return len(f.listEndpoints()) > 1 }

// hasStandby is also true if no home has a LAN address. The only endpoint may then be a standby, which can become the agent.
func (f *failoverTransport) hasStandby() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(f.endpoints) > 1 || f.known.header != "" && len(f.known.listURLs()) == 0
}

// recordAnswer ignores header if a later request has been answered, because a home sets it when the request arrives.
func (f *failoverTransport) recordAnswer(answered endpoint, header http.Header, requestOrdinal uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if requestOrdinal < f.answeredOrdinal {
		return
	}
	f.answeredOrdinal = requestOrdinal
	known := knownHomes{header.Get(HomesHeader), answered.url}
	if key, _, _ := strings.Cut(f.known.header, " "); known.header == "" && slices.Contains(f.known.listURLs(), answered.url) {
		known.header = key + " " + answered.url // The other home is removed, and may be the one that the target names.
	}
	if known != f.known {
		if known.header+f.known.header != "" {
			f.target.writeKnownHomes(known)
		}
		f.setKnownLocked(known)
	}
}

// CloseIdleConnections implements http.Client.CloseIdleConnections.
func (f *failoverTransport) CloseIdleConnections() {
	for _, listed := range f.listEndpoints() {
		listed.transport.CloseIdleConnections()
	}
}

// RoundTrip implements http.RoundTripper.
func (f *failoverTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, current := request.Context(), f.listEndpoints()[0]
	isRepeatable := request.Method == http.MethodGet || IsReadProcedure(request.URL.Path) || ctx.Value(repeatableKey{}) != nil
	for deadline := (time.Time{}); ; {
		ordinal := f.requestCount.Add(1)
		response, wasSent, err := f.attemptRequest(current, request)
		outcome := map[bool]string{false: NotExecuted, true: MaybeExecuted}[wasSent]
		if err == nil {
			f.recordAnswer(current, response.Header, ordinal)
			if outcome = response.Header.Get(NotActingHeader); f.waitsForAgentReturn(response.Header) {
				outcome, deadline = NotExecuted, time.Time{}
			} else if outcome == "" && response.Header.Get(CutOffHeader) != "" && f.hasSuccessor(ctx) {
				outcome = NotExecuted
			}
		} else if canRecover := f.hasFurtherEndpoint() || wasSent && f.hasStandby(); !canRecover || ctx.Err() != nil {
			return nil, err
		}
		deadline = cmp.Or(deadline, time.Now().Add(TakeoverTimeout))
		if outcome == MaybeExecuted && !isRepeatable && err != nil {
			return nil, fmt.Errorf("the agent has not answered, so the request may or may not have taken effect (%s)", err.Error())
		} else if outcome == "" || (outcome == MaybeExecuted && !isRepeatable) || (request.GetBody == nil && request.ContentLength != 0) {
			return response, err
		}
		searchCtx, cancel := context.WithDeadline(ctx, deadline)
		found, searchErr := f.findAgent(searchCtx)
		if searchErr == nil && found.url == current.url {
			searchErr = clock.Sleep(searchCtx, retryInterval)
		}
		if cancel(); searchErr != nil {
			return response, err
		} else if response != nil {
			_ = response.Body.Close()
		}
		if current, request = found.endpoint, request.Clone(ctx); request.GetBody != nil {
			if request.Body, err = request.GetBody(); err != nil {
				return nil, err
			}
		}
	}
}

// waitsForAgentReturn gives all requests of one outage one AgentOffTimeout together.
func (f *failoverTransport) waitsForAgentReturn(header http.Header) bool {
	if header.Get(AgentOffHeader) == "" {
		f.agentOffTime.Store(nil)
		return false
	}
	now := new(time.Now())
	f.agentOffTime.CompareAndSwap(nil, now)
	return time.Since(*cmp.Or(f.agentOffTime.Load(), now)) < f.target.AgentOffTimeout
}

// hasSuccessor reports whether any home has an agent that can confirm its lease.
func (f *failoverTransport) hasSuccessor(ctx context.Context) bool {
	if failedTime := f.failedSearchTime.Load(); !f.hasFurtherEndpoint() || failedTime != nil && time.Since(*failedTime) < successorSearchInterval {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, f.successorTimeout)
	defer cancel()
	_, err := f.findAgent(ctx)
	if err != nil {
		f.failedSearchTime.Store(new(time.Now()))
	}
	return err == nil
}

// checkHome probes current, and records its answer: a standby may join or move during a long call.
func (f *failoverTransport) checkHome(ctx context.Context, current endpoint) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	ordinal := f.requestCount.Add(1)
	header, err := current.probeHome(ctx)
	if err == nil {
		f.recordAnswer(current, header, ordinal)
	}
	return err
}

// attemptRequest ends the request, also during its response, if another home takes over. A sleeping machine closes no connection.
func (f *failoverTransport) attemptRequest(current endpoint, request *http.Request) (_ *http.Response, wasSent bool, _ error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	var hasConnection atomic.Bool
	go func() {
		for clock.Sleep(ctx, probeInterval) == nil {
			if f.checkHome(ctx, current) == nil || !f.hasFurtherEndpoint() {
				continue
			}
			// A home has several URLs, and any of them may be the first to answer after a stall.
			if found, err := f.findAgent(ctx); err == nil && found.url != current.url && (!found.isForwarded || !hasConnection.Load()) &&
				f.checkHome(ctx, current) != nil {
				cancel(errTakenOver)
			}
		}
	}()
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { hasConnection.Store(true) }}
	response, err := current.sendRequest(httptrace.WithClientTrace(ctx, trace), request)
	// A response is read whole, so that it can be repeated, unless it is a backup, which can have gigabytes, or an endless stream.
	isDownload := request.URL.Path == apiv1connect.AgentServiceDownloadGeneratorProcedure || request.URL.Path == apiv1connect.AgentServiceReadLedgerProcedure
	if err == nil && f.hasStandby() && (isDownload || !strings.HasPrefix(request.Header.Get("Content-Type"), "application/connect+")) {
		var content []byte
		content, err = io.ReadAll(response.Body)
		_ = response.Body.Close()
		if response.Body = io.NopCloser(bytes.NewReader(content)); isDownload && readStreamMetadata(content).Get(NotActingHeader) != "" {
			response.Header.Set(NotActingHeader, MaybeExecuted)
		}
	}
	if err != nil {
		defer cancel(nil)
		return nil, hasConnection.Load(), err
	}
	response.Body = cancellingBody{response.Body, cancel}
	return response, true, nil
}

// readStreamMetadata returns the metadata of the message that ends an uncompressed Connect stream, which has that of its error, or nil.
func readStreamMetadata(content []byte) http.Header {
	const prefixBytes, endFlag = 5, 0x02
	for len(content) >= prefixBytes && content[0] != endFlag {
		content = content[min(uint64(len(content)), prefixBytes+uint64(binary.BigEndian.Uint32(content[1:]))):]
	}
	var end struct{ Metadata http.Header }
	_ = json.Unmarshal(content[min(len(content), prefixBytes):], &end) // Connect reports a malformed stream.
	return end.Metadata
}

type cancellingBody struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (b cancellingBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}

type foundAgent struct {
	endpoint
	isForwarded bool
}

// findAgent probes the endpoints until one has an agent. It fails early if no home has listened for absenceTimeout.
func (f *failoverTransport) findAgent(ctx context.Context) (*foundAgent, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var names []string
	endpoints := map[string]endpoint{}
	for index, listed := range f.listEndpoints() {
		names, endpoints[fmt.Sprint("https://", index)] = append(names, fmt.Sprint(index)), listed
	}
	var mutex sync.Mutex // guards isAbsent and presenceTime
	isAbsent, presenceTime := map[string]bool{}, time.Now()
	pool := nodepool.New(nil, nil, func() []string { return names })
	return nodepool.CallAnyNode(ctx, pool, 0, func(ctx context.Context, name string) (*foundAgent, error) {
		header, err := endpoints[name].probeHome(ctx)
		if err == nil {
			return &foundAgent{endpoints[name], header.Get(ForwardedHeader) != ""}, nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		if delete(isAbsent, name); isDialError(err) {
			isAbsent[name] = true
		} else {
			presenceTime = time.Now()
		}
		if len(isAbsent) == len(names) && time.Since(presenceTime) >= absenceTimeout {
			cancel()
		}
		return nil, errors.New(err.Error()) // No status code of one home ends the search.
	})
}

func isDialError(err error) bool {
	networkErr, isNetwork := errors.AsType[*net.OpError](err)
	return isNetwork && networkErr.Op == "dial"
}
