package catalog

// This file keeps the entry within the coordinator's limit, which would otherwise refuse each later revision and head_key too.

import (
	"cmp"
	"fmt"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

// maxTotalDescriptionBytes leaves the rest of the entry to the names and revisions of about 150 styles.
const maxTotalDescriptionBytes = apiv1.MaxProfileBytes - 8<<10

func (d Descriptions) countBytes() int {
	totalBytes := len(d.Studio)
	for _, text := range d.Styles {
		totalBytes += len(text)
	}
	return totalBytes
}

// checkTotalSize accepts any change that adds no bytes, because stored may predate the limit.
func checkTotalSize(stored, next Descriptions) error {
	if totalBytes := next.countBytes(); totalBytes > max(maxTotalDescriptionBytes, stored.countBytes()) {
		return apiv1.NewInvalidRequest("the studio's descriptions would have %d bytes in all, expected at most %d; shorten another one first",
			totalBytes, maxTotalDescriptionBytes)
	}
	return nil
}

// fitProfile removes the longest descriptions, and then the last styles, until profile fits. It says what it has removed, or returns "".
func fitProfile(profile *apiv1.StudioProfile) (problem string) {
	const format = "the catalogue entry exceeds %d bytes, so partners do not see %s; %s"
	longestFirst := slices.SortedStableFunc(slices.Values(profile.GetStyles()), func(first, second *apiv1.StyleProfile) int {
		return cmp.Compare(len(second.GetDescription()), len(first.GetDescription()))
	})
	for index, style := range longestFirst {
		if style.GetDescription() == "" || profile.SizeVT() <= apiv1.MaxProfileBytes {
			break
		}
		style.Description, problem = "", fmt.Sprintf(format, apiv1.MaxProfileBytes,
			fmt.Sprintf("%d of its descriptions, such as that of %s", index+1, policy.DescribeStyle(longestFirst[0].GetStyle())), "shorten some")
	}
	for profile.SizeVT() > apiv1.MaxProfileBytes && len(profile.GetStyles()) > 0 {
		last := len(profile.GetStyles()) - 1
		problem = fmt.Sprintf(format, apiv1.MaxProfileBytes,
			"any description, or the revisions from "+policy.DescribeStyle(profile.GetStyles()[last].GetStyle())+" on", "share fewer styles")
		profile.Styles = profile.GetStyles()[:last]
	}
	return problem
}
