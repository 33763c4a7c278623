package standby

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/common/jsonfile"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/pendingtraffic"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
)

// JoinRequest holds the parameters of Join.
type JoinRequest struct {
	Token, Home, DataDirectory string
	// ProxyURL is nil to use the agent's proxy.
	ProxyURL *string
}

// Join makes an empty home the standby of the agent that has issued the token, and returns the lease. It can be repeated after an
// interruption.
func Join(ctx context.Context, request JoinRequest) (*apiv1.AgentLease, error) {
	token, err := pki.ParseStandbyToken(request.Token)
	if err != nil {
		return nil, err
	}
	dataDirectory, err := checkJoinRequest(request)
	if err != nil {
		return nil, err
	}
	key, err := token.PrepareKey(request.Home)
	if err != nil {
		return nil, err
	}
	publicKey, publicErr := x509.MarshalPKIXPublicKey(key.Public())
	privateKey, privateErr := x509.MarshalPKCS8PrivateKey(key)
	if err := cmp.Or(publicErr, privateErr); err != nil {
		return nil, err
	}
	secret := sha256.Sum256(privateKey)
	response, err := redeemToken(ctx, token, &apiv1.JoinStandbyRequest{
		PublicKey: publicKey, RepetitionSecret: secret[:], MaxSealingKeysVersion: sealing.KeyringFormatVersion,
	})
	if err != nil {
		return nil, err
	}
	profile := pki.Profile{
		DataDirectory: dataDirectory, ProxyURL: *cmp.Or(request.ProxyURL, &response.ProxyUrl), ConsortiumID: response.ConsortiumId,
		EnrollmentFingerprint: response.EnrollmentFingerprint,
	}
	uncertified, keyErr := pki.NewUncertifiedCredentials(token.GetStudio(), key, response.Authority)
	traffic := pendingtraffic.NewCounter(request.Home)
	defer traffic.Close()
	dial, dialErr := traffic.NewDialer(profile.ProxyURL)
	if err := cmp.Or(keyErr, dialErr); err != nil {
		return nil, err
	}
	certified, err := enrollment.RequestCertificate(ctx, uncertified, dial, response.GetNodeAddresses)
	if err != nil {
		return nil, err
	}
	credentials, err := pki.NewCredentials(certified.Chain, key)
	if err != nil {
		return nil, err
	}
	profile.Addresses, profile.Sharing = certified.NodeAddresses, certified.Sharing
	if err := storeJoinResponse(request.Home, pki.HashPublicKey(publicKey), response); err != nil {
		return nil, err
	}
	if err := credentials.Save(request.Home, profile); err != nil {
		return nil, err
	}
	// An earlier state directory would make checkJoinRequest refuse a repetition.
	if atomicfile.CreateDirectory(pki.GetStateDirectory(request.Home), 0o700) == nil {
		traffic.RefreshCount()
	}
	return response.Lease, errors.Join(pki.MigrateStudioProfile(request.Home), token.DiscardKey(request.Home))
}

// checkJoinRequest returns the absolute path of the data directory.
func checkJoinRequest(request JoinRequest) (string, error) {
	_, identityErr := pki.ReadCertificates(request.Home)
	if _, err := os.Stat(pki.GetStateDirectory(request.Home)); err == nil || !errors.Is(identityErr, pki.ErrNoIdentity) {
		return "", fmt.Errorf("home %q is not empty: a standby needs a new --home", request.Home)
	}
	if info, err := os.Stat(request.DataDirectory); err != nil || !info.IsDir() {
		return "", fmt.Errorf("--data is %q, expected a readable directory with the studio's photos/ and sketches/", request.DataDirectory)
	}
	return filepath.Abs(request.DataDirectory)
}

func redeemToken(ctx context.Context, token pki.StandbyToken, request *apiv1.JoinStandbyRequest) (*apiv1.JoinStandbyResponse, error) {
	config, err := token.GetClientTLS()
	if err != nil {
		return nil, err
	}
	httpClient, baseURL, err := connectToPeer(ctx, config, token.GetAddresses())
	if err != nil {
		return nil, err
	}
	defer httpClient.CloseIdleConnections()
	response, err := apiv1connect.NewStandbyServiceClient(httpClient, baseURL).JoinStandby(ctx, connect.NewRequest(request))
	if refusal := rpc.DecodeRefusal(err); refusal != nil {
		return nil, refusal
	} else if connect.CodeOf(err) == connect.CodeUnauthenticated {
		return nil, errors.New("the token was replaced or removed; create a new one with `sketchmix studio standby add`")
	} else if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

// storeJoinResponse precedes the credentials, so that a home with credentials never takes itself for a lone agent.
func storeJoinResponse(home string, keyFingerprint []byte, response *apiv1.JoinStandbyResponse) error {
	lease, holder := response.Lease, response.Lease.GetHolder()
	lease.Instance, lease.IsExpired = 0, false
	workerAddress, workerErr := resolveListenAddress("", deriveListenAddress(holder.GetWorkerAddresses()), nil)
	lanAddress, lanErr := resolveListenAddress("", deriveListenAddress(holder.GetPageAddresses()), nil)
	if err := cmp.Or(workerErr, lanErr); err != nil {
		return err
	}
	return errors.Join(
		atomicfile.WriteFile(pki.GetLANKeyPath(home), response.LanKey), atomicfile.WriteFile(sealing.GetKeyringPath(home), response.SealingKeys),
		jsonfile.WriteFile(getLeasePath(home), leaseFile{
			FormatVersion: leaseFormatVersion, KeyFingerprint: keyFingerprint, Lease: lease, Report: &apiv1.LeaseReport{Counter: lease.Counter},
			HolderDirectoryID: holder.GetDirectoryId(), WorkerListenAddress: workerAddress, LANListenAddress: lanAddress,
			UnrecordedCounter: new(uint64),
		}))
}

// Summary is the state of a studio's homes, as one of them sees it.
type Summary struct {
	// Lease is the coordinator's, or the stored one if ReadErr is set.
	Lease   *apiv1.AgentLease
	ReadErr error
	// OwnIndex is that of this home in Lease.Homes, or -1.
	OwnIndex int
	// IsComplete reports whether this home has every confirmed write. CompleteTime is when it last had, or zero.
	IsComplete   bool
	CompleteTime time.Time
	// IsCopy is set if the lease names another directory with this home's key.
	IsCopy bool
	// InvitedName is the standby whose token is unused, or "".
	InvitedName string
}

// Summarize changes nothing, so it can run beside the home's process.
func (h *Home) Summarize(ctx context.Context) Summary {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	file := h.getFile()
	lease, err := h.coordinator.GetLease(ctx)
	summary := Summary{Lease: cmp.Or(lease, file.Lease), ReadErr: err, CompleteTime: file.CompleteTime}
	summary.OwnIndex, summary.IsComplete = summary.Lease.FindHome(h.keyFingerprint), isComplete(summary.Lease, h.describeSelf())
	if summary.OwnIndex >= 0 {
		listedID := summary.Lease.Homes[summary.OwnIndex].DirectoryId
		summary.IsCopy = listedID != 0 && listedID != h.directoryID
	}
	if invited := file.Invitation; invited != nil && invited.RequestDigest == nil && time.Now().Before(invited.ExpiryTime) {
		summary.InvitedName = invited.Name
	}
	return summary
}

// Promote makes this home the holder of lease, which is expired. It does not store the lease, so it can run beside the home's process.
func (h *Home) Promote(ctx context.Context, lease *apiv1.AgentLease) error {
	if err := h.probeDisk(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	self := h.describeSelf()
	listed := lease.Homes[lease.FindHome(h.keyFingerprint)]
	self.Name, self.WorkerAddresses, self.PageAddresses = cmp.Or(listed.Name, self.Name), listed.WorkerAddresses, listed.PageAddresses
	if lease.AwaitsReports { // The other home's report from the lost history must not win after a further rollback.
		self.Report.Counter = max(self.Report.Counter, lease.Counter) + promotionCounterGap
	}
	_, err := h.coordinator.UpdateLease(ctx, &apiv1.UpdateLeaseRequest{
		Generation: lease.Generation, Counter: lease.Counter, Caller: self, Action: apiv1.LeaseAction_LEASE_ACTION_PROMOTE,
	})
	return err
}
