package apiv1

import "slices"

// IntersectSharing returns what both consents allow, in a canonical form: the lists are sorted, and a named style that is private
// and has no safeguards is omitted.
func IntersectSharing(first, second *Sharing) *Sharing {
	common := intersectStyleSharing(first, second)
	common.ForbidsPrivateRequests = first.GetForbidsPrivateRequests() || second.GetForbidsPrivateRequests()
	var names []string
	for _, named := range slices.Concat(first.GetStyles(), second.GetStyles()) {
		names = append(names, named.GetStyle())
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		sharing := intersectStyleSharing(first.FindStyle(name), second.FindStyle(name))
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
	if !common.IsSharedWithAll {
		isExcluded := func(studio string) bool { return !first.IsSharedWith(studio) || !second.IsSharedWith(studio) }
		studios := slices.DeleteFunc(slices.Concat(first.GetStudios(), second.GetStudios()), isExcluded)
		common.Studios = slices.Compact(slices.Sorted(slices.Values(studios)))
	}
	return common
}
