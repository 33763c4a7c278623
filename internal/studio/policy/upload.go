package policy

import (
	"errors"
	"fmt"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

var (
	// ErrOffline means that the home has not reported to the coordinator in the present session.
	ErrOffline = errors.New("the agent has not compared its decisions with the coordinator's")
	// ErrForbidden means that the owner's decisions do not allow an upload.
	ErrForbidden = errors.New("the owner's consent does not cover the upload")
)

// Upload describes something that was learned from a style and is about to leave the studio.
type Upload struct {
	Style string
	// Sources are the revisions that shaped it, including those of the styles from which its training started.
	Sources []*apiv1.PairSource
	// Mix is nil for a standing deposit.
	Mix *apiv1.MixSpec
	// Recipients are the studios to which a deposit is sealed.
	Recipients []string
	// IsEmpty is set for a payload that holds nothing learned.
	IsEmpty bool
}

// CheckUpload returns the token of the commit point that upload must name. The caller must then check that Membership assigns
// every pair of upload.Sources.
func (p *Policy) CheckUpload(upload Upload) (commitToken uint64, err error) {
	if err := p.checkContent(upload); err != nil {
		return 0, err
	} else if !p.IsSynchronized {
		return 0, ErrOffline
	}
	return p.Point.GetToken(), nil
}

func (p *Policy) checkContent(upload Upload) error {
	if p.IsPaused() {
		return fmt.Errorf("%w: a paused studio uploads nothing", ErrForbidden)
	}
	if upload.Mix != nil {
		decision := p.DecideMix(upload.Mix)
		if decision.Refusal != "" || decision.IsApprovalPending || (decision.IsPrivate && !upload.IsEmpty) {
			return fmt.Errorf("%w to mix %d", ErrForbidden, upload.Mix.GetNumber())
		} else if upload.IsEmpty {
			return nil
		}
	} else if err := p.CheckStandingDeposit(upload.Style, upload.Sources); err != nil {
		return err
	}
	for _, recipient := range upload.Recipients {
		if !p.Sharing.FindStyle(upload.Style).IsSharedWith(recipient) {
			return fmt.Errorf("%w: %s is not shared with %s", ErrForbidden, DescribeStyle(upload.Style), recipient)
		}
	}
	for _, source := range upload.Sources {
		if err := p.CheckPairs(source.GetStyle()); err != nil {
			return err
		}
	}
	return p.CheckPairs(upload.Style)
}

// DescribeStyle names a style in a sentence.
func DescribeStyle(style string) string {
	if style == "" {
		return "the default style"
	}
	return "style " + style
}
