package cli

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const termsNotice = "Terms bind the designers of a partner's unmodified agent. They cannot bind the owner of its machine, and they " +
	"do not apply to earlier generators."

// termsOptions are the flags of `studio share` that set a style's terms.
type termsOptions struct {
	allowsExport, endsWithWithdrawal bool
	maxShare                         string
}

func (o *termsOptions) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.BoolVar(&o.allowsExport, "allow-export", false,
		"let partners export generators with the style, which removes all terms; =false forbids it (default: unchanged)")
	flags.StringVar(&o.maxShare, "max-share", "",
		"the style's largest `percentage` in a partner's sketch, such as 30%; below 100% it forbids the export (default: unchanged)")
	flags.BoolVar(&o.endsWithWithdrawal, "end-with-withdrawal", false,
		"partners' generators draw the style only while it is shared with them; it forbids the export (default: unchanged)")
}

// buildTerms applies the flags to the present terms. It returns nil if none is set.
func (o *termsOptions) buildTerms(command *cobra.Command, present *apiv1.Terms) (*apiv1.Terms, error) {
	hasFlag := command.Flags().Changed
	if !hasFlag("allow-export") && !hasFlag("max-share") && !hasFlag("end-with-withdrawal") {
		return nil, nil
	}
	terms := &apiv1.Terms{ForbidsExport: hasFlag("allow-export") && !o.allowsExport}
	if !o.allowsExport && !present.IsEmpty() {
		terms = apiv1.CombineTerms(present, nil)
	}
	if hasFlag("end-with-withdrawal") {
		terms.EndsWithWithdrawal = o.endsWithWithdrawal
	}
	if hasFlag("max-share") {
		digits, hasSign := strings.CutSuffix(strings.TrimSpace(o.maxShare), "%")
		percent, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
		if err != nil || !hasSign || percent < 1 || percent > 100 || percent != math.Trunc(percent) {
			return nil, fmt.Errorf("--max-share is %q, expected a whole percentage from 1%% to 100%%, such as 30%%", o.maxShare)
		}
		terms.MaxSharePercent = uint32(percent) % 100
	}
	if o.allowsExport && !terms.IsEmpty() {
		return nil, errors.New("--allow-export excludes --max-share and --end-with-withdrawal, because nothing binds an exported file")
	}
	return terms, nil
}

func isInteractive(command *cobra.Command) bool {
	input, isFile := command.InOrStdin().(*os.File)
	output, isOutputFile := command.ErrOrStderr().(*os.File)
	return isFile && isOutputFile && term.IsTerminal(int(input.Fd())) && term.IsTerminal(int(output.Fd()))
}

// askForTerms takes any answer but yes as no.
func askForTerms(command *cobra.Command) (*apiv1.Terms, error) {
	answer, err := readAnswer(command, "May partners export generators with this style? An exported file draws it unmixed, anywhere and "+
		"permanently. [y/N] ")
	return &apiv1.Terms{ForbidsExport: !strings.EqualFold(answer, "y") && !strings.EqualFold(answer, "yes")}, err
}
