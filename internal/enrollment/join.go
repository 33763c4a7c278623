// Package enrollment is a studio's side of its identity: it redeems an invitation and keeps the certificate valid.
package enrollment

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/jsonfile"
	"github.com/sketchmix/sketchmix/internal/common/nodepool"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// confirmationTimeout bounds the last call of a join, which has succeeded without it.
const confirmationTimeout = 5 * time.Second

// JoinRequest holds the parameters of Join.
type JoinRequest struct {
	Token, Home string
	// Sharing is the owner's consent. It has no default.
	Sharing *apiv1.Sharing
	// DataDirectory holds the studio's photos and sketches. If it is empty, the home's earlier value is kept.
	DataDirectory string
	// AcceptsNewAuthority lets the token have another authority than the home, whose state it keeps.
	AcceptsNewAuthority bool
	// IsSameConsortium is the owner's statement that the new authority continues the home's consortium, where no origin shows it.
	IsSameConsortium bool
	// StoredConsortiumID is the consortium of the state that AcceptsNewAuthority keeps, or empty if the home has none.
	StoredConsortiumID string
	// PrepareHome, if set, runs after the enrollment and before the credentials are stored. Its error prevents that.
	PrepareHome func(credentials *pki.Credentials) error
	// Dial is nil for a direct connection.
	Dial client.DialFunc
	// ProxyURL is the proxy that Dial uses, if the owner has named one. The home stores it for the agent.
	ProxyURL string
	// ReportUnknownStudio, if set, is called for each studio in Sharing that was never invited or was removed.
	ReportUnknownStudio func(studio string)
}

// Join redeems an invitation and stores the studio's identity in its home. The private key is generated there and
// is never sent. Join can be repeated with the same request until FinishJoin.
func Join(ctx context.Context, request JoinRequest) (*pki.Credentials, error) {
	if request.Sharing == nil {
		return nil, errors.New("sharing has no default: state with whom the studio shares its style")
	}
	token, err := pki.ParseToken(request.Token)
	if err != nil {
		return nil, err
	}
	profile, previousKey, err := prepareProfile(request, token)
	if err != nil {
		return nil, err
	}
	credentials, response, err := enrollKey(ctx, request, token, cmp.Or(request.StoredConsortiumID, profile.ConsortiumID))
	if err == nil && request.PrepareHome != nil {
		err = request.PrepareHome(credentials)
	}
	if err != nil {
		return nil, err
	}
	// After a repeated enrollment, the home's decision log may be newer than the coordinator's consent.
	if profile.Sharing == nil || !bytes.Equal(previousKey, credentials.GetIdentity().PublicKey) {
		profile.Sharing = response.GetSharing()
	}
	profile.Addresses, profile.ProxyURL, profile.EnrollmentFingerprint = response.GetNodeAddresses(), request.ProxyURL, nil
	profile.AgentProxyURL, profile.HasOfflineUseNotice = nil, true
	if err := credentials.Save(request.Home, profile); err != nil {
		return nil, err
	}
	// The other fields survive a new enrollment.
	if profile.Sharing.GetIsSharedWithAll() != request.Sharing.GetIsSharedWithAll() ||
		!slices.Equal(profile.Sharing.GetStudios(), request.Sharing.GetStudios()) {
		return nil, fmt.Errorf("%s has already joined with this token, and still shares with %s: "+
			"change that with `sketchmix studio share`",
			token.Studio, DescribeSharing(profile.Sharing))
	}
	if request.ReportUnknownStudio != nil {
		for _, studio := range response.GetUnknownStudios() {
			request.ReportUnknownStudio(studio)
		}
	}
	return credentials, nil
}

// FinishJoin makes the token useless to the home and its copies, whose owner may believe that a repetition replaces the key.
func FinishJoin(ctx context.Context, request JoinRequest, token *pki.Token, credentials *pki.Credentials) error {
	config, err := token.GetClientTLS()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	pool := nodepool.New(config, request.Dial, func() []string { return token.Addresses })
	defer pool.Close()
	// This covers a copy from the middle of the join. After a failure, the agent's first connection does.
	_, _ = nodepool.CallUnary(ctx, pool, apiv1connect.NewIdentityServiceClient, apiv1connect.IdentityServiceClient.Enroll,
		&apiv1.EnrollRequest{PublicKey: credentials.GetIdentity().PublicKey, IsConfirmation: true})
	return token.DiscardKey(request.Home)
}

// prepareProfile returns the home's profile with the request's data directory, and the home's public key if it has one.
// It refuses a home that belongs to another identity.
func prepareProfile(request JoinRequest, token *pki.Token) (profile pki.Profile, publicKey []byte, err error) {
	if existing, err := pki.OpenCredentials(request.Home); err == nil {
		identity := existing.GetIdentity()
		profile, publicKey = existing.GetProfile(), identity.PublicKey
		switch {
		case identity.Role != pki.RoleStudio || identity.Name != token.Studio:
			return profile, nil, fmt.Errorf("home %q already belongs to %s %q: pass another --home",
				request.Home, identity.Role, identity.Name)
		case token.HasAuthority(existing):
		case request.AcceptsNewAuthority:
			profile.ConsortiumID = existing.GetConsortiumID()
		default:
			return profile, nil, fmt.Errorf("the token has another authority than home %q: "+
				"pass --new-authority if your administrator "+
				"has replaced it, or another --home for another consortium", request.Home)
		}
	} else if !errors.Is(err, pki.ErrNoIdentity) {
		return profile, nil, addProfileAdvice(err, request.Home, token.Studio)
	}
	if request.DataDirectory != "" {
		if info, err := os.Stat(request.DataDirectory); err != nil || !info.IsDir() {
			return profile, nil, fmt.Errorf("data directory %q is not a readable directory: "+
				"pass the directory that holds photos/ and sketches/", request.DataDirectory)
		}
		profile.DataDirectory, err = filepath.Abs(request.DataDirectory)
	}
	return profile, publicKey, err
}

// addProfileAdvice extends cause, an error of pki.OpenCredentials, if home has a key of studio and a missing or damaged profile.
func addProfileAdvice(cause error, home, studio string) error {
	held, err := pki.ReadCertificates(home)
	if err != nil || held.GetIdentity().Role != pki.RoleStudio || held.GetIdentity().Name != studio ||
		errors.Is(cause, jsonfile.ErrNewerFormat) || errors.Is(cause, os.ErrPermission) {
		return cause
	}
	return fmt.Errorf("%w\nrepair that file with `sketchmix studio restore`, or move identity/credentials.pem away and join "+
		"with a new invitation; add --new-authority if this home has ever joined with that flag", cause)
}

// enrollKey returns credentials without a home. consortiumID is that of the home's state, or empty.
func enrollKey(
	ctx context.Context, request JoinRequest, token *pki.Token, consortiumID string,
) (*pki.Credentials, *apiv1.CertificateResponse, error) {
	key, err := token.PrepareKey(request.Home)
	if err != nil {
		return nil, nil, err
	}
	publicKey, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		return nil, nil, err
	}
	config, err := token.GetClientTLS()
	if err != nil {
		return nil, nil, err
	}
	enrollRequest := &apiv1.EnrollRequest{
		PublicKey: publicKey, Sharing: request.Sharing, RequiresKnownOrigin: !request.IsSameConsortium,
		RequiresRestoredCluster: request.AcceptsNewAuthority && consortiumID != "" && consortiumID != token.GetAuthorityID(),
	}
	if previous, err := pki.OpenCredentials(request.Home); err == nil && !token.HasAuthority(previous) {
		enrollRequest.OriginUnixMs, enrollRequest.PreviousKeyFingerprint = previous.GetOriginUnixMs(), previous.GetIdentity().KeyFingerprint
	} else if err == nil && previous.GetConsortiumID() == consortiumID {
		enrollRequest.RequiresKnownOrigin = false // An earlier join has checked it.
	}
	pool := nodepool.New(config, request.Dial, func() []string { return token.Addresses })
	response, err := requestCertificate(ctx, pool, apiv1connect.IdentityServiceClient.Enroll, enrollRequest)
	if err != nil {
		return nil, nil, err
	}
	credentials, err := pki.NewCredentials(response.GetChain(), key)
	return credentials, response, err
}

// DescribeSharing returns a consent in the syntax of --share-with, followed by any need for approval and any terms.
func DescribeSharing(sharing *apiv1.Sharing) string {
	description := cmp.Or(strings.Join(sharing.GetStudios(), ","), "none")
	if sharing.GetIsSharedWithAll() {
		description = "all"
	}
	if sharing.GetRequiresApproval() {
		description += " (after approval)"
	}
	if terms := sharing.GetTerms(); !terms.IsEmpty() {
		description += " (" + terms.Describe() + ")"
	}
	return description
}
