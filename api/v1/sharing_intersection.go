package apiv1

import (
	"maps"
	"slices"
)

// IntersectSharing returns what both consents allow, in a canonical form: the lists are sorted, and a named style that is private
// and has no safeguards is omitted.
func IntersectSharing(first, second *Sharing) *Sharing {
	common := intersectStyleSharing(first, second)
	common.ForbidsPrivateRequests = first.GetForbidsPrivateRequests() || second.GetForbidsPrivateRequests()
	firstStyles, secondStyles := first.IndexStyles(), second.IndexStyles()
	names := slices.AppendSeq(slices.Collect(maps.Keys(firstStyles)), maps.Keys(secondStyles))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		sharing := intersectStyleSharing(firstStyles[name], secondStyles[name])
		if name != "" && (sharing.IsShared() || sharing.HasSafeguards()) {
			common.Styles = append(common.Styles, &StyleSharing{Style: name, Sharing: sharing})
		}
	}
	return common
}

func intersectStyleSharing(first, second *Sharing) *Sharing {
	common := &Sharing{
		IsSharedWithAll:  first.GetIsSharedWithAll() && second.GetIsSharedWithAll(),
		RequiresApproval: first.GetRequiresApproval() || second.GetRequiresApproval(),
		Terms:            CombineTerms(first.GetTerms(), second.GetTerms()),
	}
	if common.IsSharedWithAll {
		return common
	}
	firstStudios, secondStudios := slices.Sorted(slices.Values(first.GetStudios())), slices.Sorted(slices.Values(second.GetStudios()))
	isExcluded := func(studio string) bool {
		_, isInFirst := slices.BinarySearch(firstStudios, studio)
		_, isInSecond := slices.BinarySearch(secondStudios, studio)
		return !isInFirst && !first.GetIsSharedWithAll() || !isInSecond && !second.GetIsSharedWithAll()
	}
	studios := slices.DeleteFunc(slices.Concat(firstStudios, secondStudios), isExcluded)
	common.Studios = slices.Compact(slices.Sorted(slices.Values(studios)))
	return common
}

// IndexStyles returns the result of FindStyle for the default style and for each listed one.
func (x *Sharing) IndexStyles() map[string]*Sharing {
	styles := make(map[string]*Sharing, len(x.GetStyles())+1)
	for _, named := range slices.Backward(x.GetStyles()) {
		styles[named.GetStyle()] = named.GetSharing()
	}
	styles[""] = x
	return styles
}
