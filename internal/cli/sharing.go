package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// sharingNotice tells an owner what consent means, before the owner gives it.
const sharingNotice = `Your photos, sketches and generators stay on your machines.

When you share a style with other studios, their designers can request mixes that include it. In each such mix your
studio sends a learned summary of how you draw, sealed so that only the requesting studio can read it. With it, that
studio can draw new sketches in your style, also unmixed, and it can keep doing so after you stop sharing or leave.
The terms of "sketchmix studio share" limit that for its designers, but not for the owner of its machine.
A mix includes a style only if you share it with every other studio in the mix.

The agent leaves that summary at the coordinator as a deposit, so partners can use the style while your agent is off. Only
the coordinator enforces your list and your vetoes at those times, and a withdrawal takes effect only once it has confirmed it.
With --require-approval, or after "sketchmix studio share LIST --offline-use=false", the agent grants it to each mix instead.

Your studio also sends training updates. Those of the built-in models are not trained on your sketches themselves, but they
reveal the style approximately to the consortium's coordinator, to the requester and, in live rounds, to every studio in the mix.
A mix that your own designers request with a style that you do not share sends none.
If you enable an external model, your own trainer computes its updates, and those can reveal single drawings.
`

// unknownStudioAdvice follows a warning. Such a name is not refused, because studios join in any order.
const unknownStudioAdvice = "Whoever joins under that ID may use your style. " +
	"If it is misspelled, see `sketchmix mix partners` and run `sketchmix studio share`."

// requestSharing shows the notice and parses answer. If answer is empty, it reads one from standard input.
func requestSharing(command *cobra.Command, answer string) (*apiv1.Sharing, error) {
	fmt.Fprint(command.ErrOrStderr(), sharingNotice, "\n")
	if answer == "" {
		var err error
		if answer, err = readAnswer(command, "Share your style with (all, none, or studio IDs separated by commas): "); err != nil {
			return nil, err
		}
	}
	return parseSharing(answer)
}

// readAnswer asks a question on standard error and reads one line from standard input.
func readAnswer(command *cobra.Command, question string) (string, error) {
	fmt.Fprint(command.ErrOrStderr(), question)
	lines := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n')
		lines <- strings.TrimSpace(line)
	}()
	select {
	case answer := <-lines:
		return answer, nil
	case <-command.Context().Done():
		return "", context.Cause(command.Context())
	}
}

// parseSharing parses "all", "none" or a list of studio IDs.
func parseSharing(text string) (*apiv1.Sharing, error) {
	studios := splitList(strings.ToLower(text))
	slices.Sort(studios)
	studios = slices.Compact(studios)
	if len(studios) == 0 {
		return nil, errors.New("sharing has no default: pass --share-with all, none or a list of studio IDs")
	}
	for _, studio := range studios {
		if studio == "all" || studio == "none" {
			if len(studios) > 1 {
				return nil, fmt.Errorf("the list %q combines %q with other values: pass either it or a list of studio IDs", text, studio)
			}
			return &apiv1.Sharing{IsSharedWithAll: studio == "all"}, nil
		}
		if err := pki.ValidateName("studio ID", studio); err != nil {
			return nil, err
		}
	}
	return &apiv1.Sharing{Studios: studios}, nil
}
