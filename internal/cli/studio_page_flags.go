package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// addStudioPageFlags returns the page that the flags of a list of studios select. searched names what --search looks in.
func addStudioPageFlags(command *cobra.Command, searched string) *apiv1.StudioPage {
	page, flags := new(apiv1.StudioPage), command.Flags()
	flags.StringVar(&page.Search, "search", "", "list only "+searched+" contains this `text`")
	flags.Uint32Var(&page.Size, "limit", 0, "list at most this `number` of studios (default: all)")
	flags.StringVar(&page.After, "after", "", "list only the studios whose IDs sort after this `ID`")
	return page
}

// printNextPageNotice does nothing on the last page.
func printNextPageNotice(command *cobra.Command, nextAfter string) {
	if nextAfter != "" {
		fmt.Fprintln(command.ErrOrStderr(), "More studios follow: add --after", replaceControlCharacters(nextAfter))
	}
}
