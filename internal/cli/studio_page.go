package cli

import (
	"fmt"
	"io"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/web"
)

type pageLinks struct {
	Account                string   `json:"account"`
	Links                  []string `json:"links"`
	CertificateFingerprint string   `json:"certificate_fingerprint,omitempty"`
}

func newStudioPageCommand() *cobra.Command {
	return attachAgentQuery(&cobra.Command{
		Use:   "page",
		Short: "Print the links that sign you in to the designer's page",
		Long: "Print the links that sign you in to the designer's page. Do not pass them on: they give your account's rights.\n" +
			"An https link holds your token, and the http link a session that ends with the agent.\n" +
			"An owner creates each designer's own link on the page, under People.",
		Example: "  sketchmix studio page",
		Args:    cobra.NoArgs,
	}, func(call agentCall) error {
		status, err := call.getStatus()
		if err != nil {
			return err
		}
		token := call.command.Flag("token").Value.String()
		if token == "" {
			if token, err = agentclient.ReadOwnerToken(getHome(call.command)); err != nil {
				return err
			}
		}
		session, err := call.agent.GetSessionToken(call.ctx, connect.NewRequest(&apiv1.GetSessionTokenRequest{}))
		if err != nil {
			return err
		}
		page := pageLinks{Account: status.GetAccount().GetName(), CertificateFingerprint: status.GetPageCertificateFingerprint()}
		for _, url := range status.GetPageUrls() {
			linkToken := session.Msg.GetToken()
			if strings.HasPrefix(url, "https:") {
				linkToken = token
			}
			page.Links = append(page.Links, web.FormatSignInLink(url, linkToken))
		}
		if call.printsJSON() {
			return writeJSON(call.output, page)
		}
		return printPageLinks(call.output, page)
	})
}

func printPageLinks(output io.Writer, page pageLinks) (err error) {
	for _, link := range page.Links {
		if _, err := fmt.Fprintln(output, link); err != nil {
			return err
		}
	}
	if page.CertificateFingerprint != "" {
		_, err = fmt.Fprintf(output, "The certificate of the https links is self-signed. "+
			"Accept it only if its SHA-256 fingerprint is\n%s\n", page.CertificateFingerprint)
	}
	return err
}
