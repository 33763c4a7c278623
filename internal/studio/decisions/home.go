package decisions

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"

	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
)

// OpenEnrolled is Open for the home of credentials, whose enrollment it imports. It sets the fields of config that follow from
// its arguments. hasRevision reports whether the home has ever had a revision of a style, and may be nil if that is unknown.
//
// A command that runs without the agent then calls BeginSession and Synchronize.
func OpenEnrolled(
	config Config, credentials *pki.Credentials, cluster *client.Client, hasRevision func(style string, revision uint64) bool,
) (*Log, error) {
	config.Studio = credentials.GetIdentity().Name
	if config.ScanKey == nil {
		config.ScanKey = sealing.ReadScanKey(credentials.GetHome())
	}
	if config.Coordinator == nil {
		config.Coordinator = NewCoordinator(cluster)
	}
	config.listForeignRevisions = func(ctx context.Context) (styles []string, isPublished bool, err error) {
		catalog, err := cluster.ListNamedPartners(ctx)
		for _, style := range catalog.GetProfile().GetStyles() {
			revision := cmp.Or(style.GetRevision(), style.GetUndersizedRevision())
			if revision != 0 && (hasRevision == nil || !hasRevision(style.GetStyle(), revision)) {
				styles = append(styles, style.GetStyle())
			}
		}
		return styles, catalog.GetProfile() != nil, err
	}
	log, openErr := Open(config)
	certificate, err := x509.ParseCertificate(credentials.GetCertificate())
	if err := errors.Join(openErr, err); err != nil {
		return nil, err
	}
	return log, log.ImportEnrollment(credentials.GetEnrollmentFingerprint(), credentials.GetProfile().Sharing,
		certificate.NotBefore.Add(pki.MaxClockError))
}
