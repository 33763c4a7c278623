// Package shell formats the arguments of the commands that messages suggest.
package shell

import (
	"regexp"
	"strings"
)

var literalPattern = regexp.MustCompile(`^[\pL\pM\pN_./-][\pL\pM\pN_./:=@+-]*$`)

// QuoteArgument returns a word that a POSIX shell passes to a command as the one argument value, without any expansion.
func QuoteArgument(value string) string {
	if literalPattern.MatchString(value) {
		return value
	}
	return "'" + strings.ReplaceAll(value, "'", `'\''`) + "'"
}
