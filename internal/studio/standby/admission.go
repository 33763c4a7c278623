package standby

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
)

const (
	// invitationLifetime bounds the use of a token, which gives all of a studio's secrets.
	invitationLifetime  = 24 * time.Hour
	maxJoinRequestBytes = 4096
)

// invitation is the latest result of AddStandby.
type invitation struct {
	Name        string    `json:"name"`
	Fingerprint []byte    `json:"fingerprint"`
	ExpiryTime  time.Time `json:"expiry_time"`
	DirectoryID uint64    `json:"directory_id"`
	// IssuerKeyID identifies the token of the owner who has made the invitation, with which it ends.
	IssuerKeyID string `json:"issuer_key_id,omitempty"`
	// RequestDigest is set by the first use. Only that request can be repeated.
	RequestDigest []byte `json:"request_digest,omitempty"`
}

// AddStandby returns a token for one standby, and ends any earlier token. It requires a running agent. h may be nil.
func (h *Home) AddStandby(ctx context.Context, name, issuerKeyID string) (string, error) {
	if err := pki.ValidateName("standby name", name); err != nil {
		return "", apiv1.NewInvalidRequest("%v", err)
	}
	var addresses []string
	if h != nil {
		addresses, _ = h.getTerm().ListAddresses()
	}
	if len(addresses) == 0 {
		return "", apiv1.NewInvalidRequest("the agent has no worker port; restart it with `sketchmix studio run --worker-listen :7461`")
	}
	identity, err := pki.OpenLANIdentity(h.config.Home)
	seeds, seedErr := sealing.ReadWorkerPortSeeds(h.config.Home)
	if err = cmp.Or(err, seedErr); err == nil {
		identity, err = identity.SelectLatest(seeds)
	}
	if err != nil {
		return "", err
	}
	token := pki.StandbyToken{WorkerToken: identity.NewWorkerToken(h.config.Credentials.GetIdentity().Name, addresses)}
	return token.Encode(), h.runExclusively(ctx, func() error {
		switch lease, err := h.synchronizeLease(ctx, decideNothing); {
		case err != nil:
			return err
		case lease.HasStandby():
			return apiv1.NewInvalidRequest("the studio has the standby %q, and can have only one; "+
				"remove it first with `sketchmix studio standby remove`", h.GetPeer().GetName())
		case name == h.describeSelf().Name:
			return apiv1.NewInvalidRequest("standby name %q is that of the agent's own machine; choose another", name)
		}
		return h.updateFile(func(file *leaseFile) {
			file.Invitation = &invitation{
				Name: name, Fingerprint: token.GetFingerprint(), DirectoryID: h.directoryID, IssuerKeyID: issuerKeyID,
				ExpiryTime: time.Now().Round(0).Add(invitationLifetime), // The monotonic clock stops while the machine sleeps.
			}
		})
	})
}

// RemoveStandby ends the key of the other home and replaces the keys that it has, or ends an unused token.
// It requires a running agent. h may be nil.
func (h *Home) RemoveStandby(ctx context.Context, name string) error {
	unknownErr := apiv1.NewInvalidRequest("no standby is named %q; see `sketchmix studio standby list`", name)
	if h == nil {
		return unknownErr
	}
	return h.runExclusively(ctx, func() error {
		invited := h.getFile().Invitation
		isKnown := invited != nil && invited.Name == name
		if isKnown {
			if err := h.updateFile(func(file *leaseFile) { file.Invitation = nil }); err != nil || invited.RequestDigest == nil {
				return err
			}
		}
		_, err := h.synchronizeLease(ctx, func(lease *apiv1.AgentLease) *apiv1.UpdateLeaseRequest {
			if !lease.HasStandby() || h.GetPeer().GetName() != name {
				return nil
			}
			isKnown = true
			return &apiv1.UpdateLeaseRequest{Action: apiv1.LeaseAction_LEASE_ACTION_REMOVE_STANDBY, Instance: h.getTerm().Instances[0]}
		})
		if err == nil && !isKnown {
			return unknownErr
		}
		return cmp.Or(err, h.rotateKeys(h.getTerm()))
	})
}

// NewPeerRouter returns the function that selects the handler of a request on the worker port by its key: mirror for the other home,
// the StandbyService for a standby's token, and otherwise nil while the agent may serve workers. h may be nil.
func (h *Home) NewPeerRouter(mirror http.Handler) func(*tls.ConnectionState) http.Handler {
	_, joinHandler := apiv1connect.NewStandbyServiceHandler(joinService{h}, connect.WithReadMaxBytes(maxJoinRequestBytes))
	return func(state *tls.ConnectionState) http.Handler {
		identity, _ := pki.GetIdentity(state) // The handshake requires a certificate.
		isPeer := func() bool { return bytes.Equal(h.GetPeer().GetKeyFingerprint(), identity.KeyFingerprint) }
		if invited := h.getFile().Invitation; invited != nil && bytes.Equal(invited.Fingerprint, identity.KeyFingerprint) {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				joinHandler.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), tokenKey{}, identity.KeyFingerprint)))
			})
		} else if !isPeer() && h.getFile().hasRemovedKey(identity.KeyFingerprint) {
			return http.HandlerFunc(refuseRemovedHome)
		} else if !isPeer() {
			return h.selectWorkerRefusal()
		}
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			ctx, cancel := context.WithCancel(request.Context())
			defer cancel()
			peerCtx := h.getPeerContext()
			defer context.AfterFunc(peerCtx, cancel)()
			// The removal may have preceded getPeerContext.
			if !isPeer() || strings.TrimSuffix(state.ServerName, pki.HomeKeySuffix) != formatDirectoryID(h.directoryID) {
				http.Error(writer, "the caller is not the standby of this directory", http.StatusServiceUnavailable)
				return
			}
			mirror.ServeHTTP(peerWriter{writer, peerCtx}, request.WithContext(ctx))
		})
	}
}

// selectWorkerRefusal returns nil, or the handler that makes a worker try the other home.
func (h *Home) selectWorkerRefusal() http.Handler {
	isConfirmed := !h.IsCutOff() && h.confirmWithin(context.Background(), readValidity) == nil // It has its own timeouts.
	ctx, cancel := context.WithTimeout(context.Background(), reconnectInterval)
	defer cancel()
	if isConfirmed && h.CheckTokens(ctx) == nil {
		return nil
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeUnavailable, ErrUnconfirmed)) // The worker may have left.
	})
}

type tokenKey struct{}

type joinService struct{ *Home }

func (s joinService) JoinStandby(
	ctx context.Context, request *connect.Request[apiv1.JoinStandbyRequest],
) (*connect.Response[apiv1.JoinStandbyResponse], error) {
	var response *apiv1.JoinStandbyResponse
	err := s.runExclusively(ctx, func() (err error) {
		response, err = s.registerStandby(ctx, request.Msg)
		return err
	})
	if refusal := apiv1.FindRefusal(err); refusal != nil {
		return nil, rpc.EncodeRefusal(refusal)
	} else if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("the agent cannot register the standby: %s", err.Error()))
	}
	return connect.NewResponse(response), nil
}

// checkSealingKeysVersion refuses a standby that would follow the agent, and then fail to open the keys in a takeover. A rotation that
// a stored removal still awaits comes first, because it raises the version.
func (h *Home) checkSealingKeysVersion(current *term, maxVersion int) error {
	if err := h.rotateKeys(current); err != nil {
		return err
	}
	isReadable, err := sealing.IsKeyringReadable(h.config.Home, maxVersion)
	if err != nil || isReadable {
		return err
	}
	return apiv1.NewInvalidRequest("the standby's release cannot read the sealing keys that `studio standby remove` has rotated, " +
		"so it could not take over; upgrade sketchmix on this machine, and repeat the command with the same token")
}

// registerStandby requires exchange.
func (h *Home) registerStandby(ctx context.Context, request *apiv1.JoinStandbyRequest) (*apiv1.JoinStandbyResponse, error) {
	publicKey := request.GetPublicKey()
	if err := pki.ValidatePublicKey(publicKey); err != nil {
		return nil, apiv1.NewInvalidRequest("%v", err)
	}
	invited, fingerprint := h.getFile().Invitation, pki.HashPublicKey(publicKey)
	requestDigest := sha256.Sum256(slices.Concat(fingerprint, request.GetRepetitionSecret()))
	usedErr := apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_INVITATION_INVALID,
		"the token was used or replaced, or has expired; create a new one with `sketchmix studio standby add`")
	if invited == nil || !bytes.Equal(invited.Fingerprint, ctx.Value(tokenKey{}).([]byte)) || time.Now().After(invited.ExpiryTime) ||
		invited.RequestDigest != nil && !bytes.Equal(invited.RequestDigest, requestDigest[:]) {
		return nil, usedErr
	}
	used, current := *invited, h.getTerm()
	if invited.IssuerKeyID != "" && !current.HasToken(invited.IssuerKeyID) {
		return nil, usedErr
	}
	if err := h.checkSealingKeysVersion(current, int(request.GetMaxSealingKeysVersion())); err != nil {
		return nil, err
	}
	used.RequestDigest = requestDigest[:]
	if err := h.updateFile(func(file *leaseFile) { file.Invitation = &used }); err != nil {
		return nil, err
	}
	h.setAddresses(current.ListAddresses())
	lease, err := h.synchronizeLease(ctx, func(lease *apiv1.AgentLease) *apiv1.UpdateLeaseRequest {
		if lease.HasStandby() {
			return nil
		}
		return &apiv1.UpdateLeaseRequest{
			Action: apiv1.LeaseAction_LEASE_ACTION_ADD_STANDBY, Instance: current.Instances[0],
			Standby: &apiv1.StudioHome{Name: used.Name, KeyFingerprint: fingerprint},
		}
	})
	if err != nil {
		return nil, err
	} else if !bytes.Equal(h.GetPeer().GetKeyFingerprint(), fingerprint) {
		return nil, usedErr
	}
	lifecycle.SendTrigger(h.trigger)
	credentials, profile := h.config.Credentials, h.config.Credentials.GetProfile()
	lanKey, lanErr := os.ReadFile(pki.GetLANKeyPath(h.config.Home))
	sealingKeys, sealingErr := os.ReadFile(sealing.GetKeyringPath(h.config.Home))
	return &apiv1.JoinStandbyResponse{
		Lease: lease, Authority: credentials.GetAuthorityCertificate(), NodeAddresses: credentials.GetAddresses(),
		ConsortiumId: profile.ConsortiumID, ProxyUrl: profile.ProxyURL, EnrollmentFingerprint: credentials.GetEnrollmentFingerprint(),
		LanKey: lanKey, SealingKeys: sealingKeys,
	}, errors.Join(lanErr, sealingErr)
}
