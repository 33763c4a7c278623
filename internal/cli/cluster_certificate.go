package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func newClusterCertificateCommand() *cobra.Command {
	return newGroupCommand("certificate", "Issue, list and revoke the certificates of administrators, monitors and nodes",
		"  sketchmix cluster certificate list --home consortium/admin",
		newCertificateIssueCommand(), newCertificateListCommand(), newCertificateRevokeCommand())
}

func newCertificateIssueCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "issue admin|monitor NAME DIR",
		Short: "Create or renew the home of a named administrator or monitor",
		Long: `Create or renew the home DIR of a named administrator or monitor. The audit trail records an administrator's name.
DIR does not get the authority's key, so it cannot issue or revoke certificates, add nodes or restore a backup.`,
		Example: "  sketchmix cluster certificate issue admin maria consortium/maria --home consortium/admin",
		Args:    cobra.ExactArgs(3),
	}
	addProxyFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		return issueCertificate(command, pki.Role(arguments[0]), arguments[1], arguments[2])
	}
	return addOutcomeFlag(command)
}

func newClusterMonitorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "monitor DIR",
		Short:   `Issue or renew a certificate named "monitor", which can only read metrics and health`,
		Example: "  sketchmix cluster monitor consortium/monitor --home consortium/admin",
		Args:    cobra.ExactArgs(1),
	}
	addProxyFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		return issueCertificate(command, pki.RoleMonitor, "monitor", arguments[0])
	}
	return addOutcomeFlag(command)
}

func issueCertificate(command *cobra.Command, role pki.Role, name, home string) error {
	adminClient, err := openAdminClient(command)
	if err != nil {
		return err
	}
	defer adminClient.Close()
	adminClient.ExchangeRevocationLists(command.Context()) // A revocation that this home has missed would cover the certificate.
	if err := admin.IssueCertificate(getHome(command), home, role, name); err != nil {
		return err
	}
	text := fmt.Sprintf("Wrote the home %s of administrator %s. Hand it over privately.", home, name)
	if role == pki.RoleMonitor {
		text = fmt.Sprintf("Wrote %s. Use authority.pem as the CA file, "+
			"and credentials.pem as both the certificate and the key file.",
			pki.GetIdentityDirectory(home))
	}
	return printOutcome(command, outcome{"role": role, "name": name, "home": home}, text)
}

func newCertificateListCommand() *cobra.Command {
	command := addOutcomeFlag(&cobra.Command{
		Use:     "list",
		Short:   "List the names that this home has certified or knows as revoked",
		Example: "  sketchmix cluster certificate list --home consortium/admin",
		Args:    cobra.NoArgs,
	})
	return runWithAdminClient(command, 0, func(_ context.Context, adminClient *admin.Client, _ []string) error {
		reports := adminClient.ListCertificates()
		if isJSONRequested(command) {
			return writeJSON(command.OutOrStdout(), reports)
		}
		var rows [][]any
		for _, report := range reports {
			rows = append(rows, []any{report.Subject, report.HasRevocation})
		}
		return writeTable(command.OutOrStdout(), "ROLE AND NAME\tEVER REVOKED", rows)
	})
}

func newCertificateRevokeCommand() *cobra.Command {
	command := addOutcomeFlag(&cobra.Command{
		Use:   "revoke admin|monitor|node NAME",
		Short: "Revoke every present certificate of one name",
		Long: `Revoke every present certificate of one name. Nodes enforce that at once, and agents within 15 minutes.
An administrator's calls in progress and unused invitations end too.
A certificate that is issued later under that name is valid. If the name is this home's own, the home gets one.`,
		Example: "  sketchmix cluster certificate revoke admin maria --home consortium/admin",
		Args:    cobra.ExactArgs(2),
	})
	isUnlisted := command.Flags().Bool("unlisted", false, "accept a name of which this home has no record")
	return runWithAdminClient(command, defaultAdminTimeout,
		func(ctx context.Context, client *admin.Client, arguments []string) error {
			if _, err := pki.OpenAuthority(getHome(command)); err != nil {
				return err
			}
			role, name := pki.Role(arguments[0]), arguments[1]
			isSubject := func(report admin.CertificateReport) bool { return report.Subject == pki.FormatSubject(role, name) }
			if !*isUnlisted && !slices.ContainsFunc(client.ListCertificates(), isSubject) {
				return fmt.Errorf("this home has no record of %s %q: check `sketchmix cluster certificate list`, "+
					"or pass --unlisted",
					role, name)
			}
			if err := client.RevokeCertificate(ctx, role, name); err != nil {
				return err
			}
			text := fmt.Sprintf("Revoked %s %s.", role, name)
			if role == pki.RoleAdmin {
				text += " Its unused invitations have ended. " +
					"If a thief also has authority-key.pem, replace the authority as docs/operations.md describes."
			}
			return printOutcome(command, outcome{"role": role, "name": name}, text)
		})
}
