package apiv1

import "regexp"

var mixIDPattern = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]{0,63}$`)

// CheckMixID returns a refusal unless id is a valid MixRequest.id.
func CheckMixID(id string) error {
	if !mixIDPattern.MatchString(id) {
		return NewInvalidRequest("mix ID %.80q must have 1 to 64 letters, digits, '.', '_' or '-', and begin with a letter or digit", id)
	}
	return nil
}
