package standby

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/nodepool"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// callTimeout covers an election.
const callTimeout = 6 * time.Second

// coordinator is the lease's part of apiv1connect.CoordinatorServiceClient.
type coordinator interface {
	GetLease(ctx context.Context) (*apiv1.AgentLease, error)
	UpdateLease(ctx context.Context, request *apiv1.UpdateLeaseRequest) (*apiv1.AgentLease, error)
	Close()
}

// pooledCoordinator opens no session, whose heartbeats would renew the lease.
type pooledCoordinator struct {
	*nodepool.Pool
	credentials *pki.Credentials
}

func newCoordinator(credentials *pki.Credentials, dial client.DialFunc) coordinator {
	pool := nodepool.New(credentials.GetClientTLS(), enrollment.NewSessionDialer(credentials, dial), credentials.GetAddresses)
	return pooledCoordinator{pool, credentials}
}

// protocolClient adds the header without which the coordinator refuses a studio that keeps a decision log.
type protocolClient struct{ connect.HTTPClient }

func (c protocolClient) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set(apiv1.ProtocolHeader, strconv.Itoa(apiv1.MaxProtocolVersion))
	return c.HTTPClient.Do(request)
}

func newService(httpClient connect.HTTPClient, url string, options ...connect.ClientOption) apiv1connect.CoordinatorServiceClient {
	return apiv1connect.NewCoordinatorServiceClient(protocolClient{httpClient}, url, options...)
}

func (c pooledCoordinator) GetLease(ctx context.Context) (*apiv1.AgentLease, error) {
	lease, err := nodepool.CallUnary(ctx, c.Pool, newService, apiv1connect.CoordinatorServiceClient.GetLease, &apiv1.GetLeaseRequest{})
	if len(lease.GetNodeAddresses()) > 0 {
		_ = c.credentials.SetAddresses(slices.Sorted(slices.Values(lease.NodeAddresses))) // The next call tries again.
		lease.NodeAddresses = nil
	}
	return lease, err
}

func (c pooledCoordinator) UpdateLease(ctx context.Context, request *apiv1.UpdateLeaseRequest) (*apiv1.AgentLease, error) {
	return nodepool.CallUnary(ctx, c.Pool, newService, apiv1connect.CoordinatorServiceClient.UpdateLease, request)
}

// describeSelf returns this home as the coordinator should list it.
func (h *Home) describeSelf() *apiv1.StudioHome {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	self := &apiv1.StudioHome{
		KeyFingerprint: h.keyFingerprint, DirectoryId: h.directoryID, WorkerAddresses: h.workerAddresses, PageAddresses: h.pageAddresses,
		WriteSequence: h.file.WriteSequence,
		Report: &apiv1.LeaseReport{
			Counter: h.file.Report.GetCounter(), IsHolder: h.file.Report.GetIsHolder(), HolderDirectoryId: h.file.HolderDirectoryID,
		},
	}
	if index := h.file.Lease.FindHome(h.keyFingerprint); index >= 0 {
		self.Name = h.file.Lease.Homes[index].Name
	}
	if self.Name == "" {
		hostName, _ := os.Hostname()
		self.Name, _, _ = strings.Cut(strings.ToLower(hostName), ".")
	}
	return self
}

// synchronizeLease reads and stores the lease, and sends the result of decide unless that is nil. It repeats both after a conflict, and
// returns the last lease. The caller holds exchange.
func (h *Home) synchronizeLease(ctx context.Context, decide func(*apiv1.AgentLease) *apiv1.UpdateLeaseRequest) (*apiv1.AgentLease, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		lease, err := h.exchangeLease(ctx, decide)
		if apiv1.FindRefusal(err).GetCode() == apiv1.RefusalCode_REFUSAL_CODE_CONFLICT {
			continue
		}
		if rpc.FindDetail[*apiv1.LeaveResponse](err) != nil { // Only the holder's key gets this answer, and it can have no successor.
			err = errors.Join(err, h.storeLease(new(apiv1.AgentLease), false))
		}
		h.leaseErr.Store(&err)
		return lease, err
	}
}

// exchangeLease is one attempt of synchronizeLease.
func (h *Home) exchangeLease(ctx context.Context, decide func(*apiv1.AgentLease) *apiv1.UpdateLeaseRequest) (*apiv1.AgentLease, error) {
	lease, err := h.coordinator.GetLease(ctx)
	if err == nil && h.lacksStoredChange(lease) {
		lease, err = h.repeatStoredChange(ctx, lease)
	}
	if err != nil {
		return nil, err
	} else if err := h.storeLease(lease, false); err != nil {
		return nil, err
	}
	h.recordExpiry(lease)
	request := decide(lease)
	if request == nil {
		return lease, nil
	} else if request.Action == apiv1.LeaseAction_LEASE_ACTION_TAKE_OVER {
		if err := h.probeDisk(); err != nil {
			return nil, err
		}
	} else if request.Action == apiv1.LeaseAction_LEASE_ACTION_REMOVE_STANDBY {
		removal := &requestedRemoval{KeyFingerprint: h.GetPeer().GetKeyFingerprint(), DirectoryID: h.directoryID}
		if err := h.updateFile(func(file *leaseFile) { file.RequestedRemoval = removal }); err != nil {
			return nil, err
		}
	}
	request.Generation, request.Counter, request.Caller = lease.Generation, lease.Counter, h.describeSelf()
	if lease, err = h.coordinator.UpdateLease(ctx, request); err != nil {
		return nil, err
	}
	return lease, h.storeLease(lease, true)
}

// updateLease is synchronizeLease for a caller that does not hold exchange.
func (h *Home) updateLease(
	ctx context.Context, decide func(*apiv1.AgentLease) *apiv1.UpdateLeaseRequest,
) (lease *apiv1.AgentLease, err error) {
	err = h.runExclusively(ctx, func() error {
		lease, err = h.synchronizeLease(ctx, decide)
		return err
	})
	return lease, err
}

// storeLease requires exchange. Only this home's own update proves that none of its earlier ones can still apply. Until both
// homes have reported, the candidate may also have taken over in a lost history.
func (h *Home) storeLease(lease *apiv1.AgentLease, isOwnUpdate bool) error {
	previous, stored := h.getFile(), lease.CloneVT()
	stored.Instance, stored.IsExpired, stored.RemovedHomeKeys = 0, false, nil
	for _, home := range stored.Homes {
		if index := previous.Lease.FindHome(home.KeyFingerprint); index >= 0 { // A roster has no names.
			home.Name = cmp.Or(home.Name, previous.Lease.Homes[index].Name)
		}
	}
	if lease.AwaitsReports || !lease.HasStandby() {
		h.previousHolderID.Store(0)
	} else if lease.FindHome(h.keyFingerprint) != int(lease.HolderIndex) {
		h.previousHolderID.Store(lease.GetHolder().DirectoryId)
	}
	candidateID := previous.CandidateID
	if lease.IsSynchronized {
		candidateID = lease.GetStandby().GetDirectoryId()
	} else if isOwnUpdate && !lease.AwaitsReports || !lease.HasStandby() {
		candidateID = 0
	}
	if !lease.HasStandby() && previous.Lease == nil || candidateID == previous.CandidateID && proto.Equal(stored, previous.Lease) {
		return nil
	}
	self := h.describeSelf()
	return h.updateFile(func(file *leaseFile) {
		// Another generation may only have lost the addition, and the lease of a studio that has left has no counter.
		if peer := file.getPeer(); peer != nil && lease.FindHome(peer.KeyFingerprint) < 0 &&
			lease.Generation == file.Lease.Generation && lease.Counter > 0 {
			file.RemovedKeys = append(slices.Clip(file.RemovedKeys), peer.KeyFingerprint)
		}
		file.Lease, file.CandidateID = stored, candidateID
		if index := lease.FindHome(h.keyFingerprint); index >= 0 && (!lease.IsSynchronized || !lease.GetStandby().IsSameDirectory(self)) {
			file.WriteSequence = max(file.WriteSequence, lease.Homes[index].WriteSequence) // An admission follows a comparison of the content.
		}
		if peer := file.getPeer(); peer == nil {
			file.PeerDirectoryID, file.HasPeerCopies = 0, false
		} else if peer.DirectoryId != 0 && !lease.AwaitsReports {
			file.setPeerDirectory(peer.DirectoryId)
		}
		if !lease.AwaitsReports {
			file.Report = &apiv1.LeaseReport{Counter: lease.Counter, IsHolder: lease.FindHome(h.keyFingerprint) == int(lease.HolderIndex)}
			file.HolderDirectoryID = lease.GetHolder().GetDirectoryId()
		}
		if isComplete(lease, self) {
			file.CompleteTime, file.DirectoryID = time.Now(), h.directoryID
		} else if lease.AwaitsReports && slices.ContainsFunc(lease.Homes, func(home *apiv1.StudioHome) bool {
			return home.IsSameDirectory(self) || home.Report.GetHolderDirectoryId() == h.directoryID
		}) {
			file.DirectoryID = h.directoryID // This copy was synchronized, and had not read that before the rollback.
		}
	})
}

func (f *leaseFile) setPeerDirectory(directoryID uint64) {
	f.HasPeerCopies = f.HasPeerCopies || f.PeerDirectoryID != 0 && f.PeerDirectoryID != directoryID
	f.PeerDirectoryID = directoryID
}
