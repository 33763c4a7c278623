package apiv1

import "regexp"

const (
	maxNameBytes = 63
	styleLetters = `a-zA-Z0-9\x{c0}-\x{61b}\x{61d}-\x{1fff}\x{3041}-\x{d7a3}`
)

var (
	studioIDPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]*$`)
	// The ranges beyond ASCII are explicit, because Unicode's classes change between Go releases and replicas must agree.
	styleNamePattern = regexp.MustCompile(`^[` + styleLetters + `][` + styleLetters + `._-]*$`)
)

// CheckStudioID returns a refusal unless id is a valid studio ID.
func CheckStudioID(id string) error {
	if len(id) > maxNameBytes || !studioIDPattern.MatchString(id) {
		return NewRefusal(RefusalCode_REFUSAL_CODE_INVALID_REQUEST,
			"studio ID %.80q must have 1 to 63 lowercase letters, digits or '-', and begin with a letter or digit", id)
	}
	return nil
}

// CheckStyleName returns a refusal unless name is valid for a named style.
func CheckStyleName(name string) error {
	if len(name) > maxNameBytes || !styleNamePattern.MatchString(name) {
		return NewRefusal(RefusalCode_REFUSAL_CODE_INVALID_REQUEST,
			"style name %.80q must have 1 to 63 bytes of letters, digits, '.', '_' or '-', and begin with a letter or digit", name)
	}
	return nil
}

// FindStyle returns the consent for a style, where "" is the default style. The nil result for an unlisted style
// covers no studio.
func (x *Sharing) FindStyle(style string) *Sharing {
	if style == "" {
		return x
	}
	for _, named := range x.GetStyles() {
		if named.GetStyle() == style {
			return named.GetSharing()
		}
	}
	return nil
}

// CheckUsable refuses a style of studio with which a mix could never complete.
func (x *StyleProfile) CheckUsable(studio string) error {
	problem := map[StyleState]string{StyleState_STYLE_STATE_ABSENT: "no", StyleState_STYLE_STATE_UNDERSIZED: "too few"}[x.GetState()]
	if problem == "" {
		return nil
	}
	name := "style " + x.GetStyle()
	if x.GetStyle() == "" {
		name = "default style"
	}
	return NewRefusal(RefusalCode_REFUSAL_CODE_NOT_SHARED, "%s does not offer that style at present, because its %s has %s pairs",
		studio, name, problem)
}
