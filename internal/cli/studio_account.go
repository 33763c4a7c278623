package cli

import (
	"fmt"
	"io"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func newStudioAccountCommand() *cobra.Command {
	return newGroupCommand("account", "Manage the accounts of the studio's designers and owners",
		"  sketchmix studio account add maria",
		newAccountAddCommand(), newAccountListCommand(), newAccountRemoveCommand())
}

func newAccountAddCommand() *cobra.Command {
	var role string
	command := attachAgentQuery(&cobra.Command{
		Use:     "add NAME",
		Short:   "Create an account and print its token, which is shown only once",
		Example: "  sketchmix studio account add maria\n  sketchmix studio account add kenji --role owner",
		Args:    cobra.ExactArgs(1),
	}, func(call agentCall) error {
		account := &apiv1.Account{Name: call.arguments[0], Role: apiv1.AccountRole(apiv1.AccountRole_value["ACCOUNT_ROLE_"+strings.ToUpper(role)])}
		if account.GetRole() == apiv1.AccountRole_ACCOUNT_ROLE_UNSPECIFIED {
			return fmt.Errorf("--role is %q, expected designer or owner", role)
		}
		response, err := call.agent.AddAccount(call.ctx, connect.NewRequest(account))
		return printResponse(call, response, err, func(output io.Writer, response *apiv1.AddAccountResponse) error {
			_, err := fmt.Fprintln(output, response.GetToken())
			return err
		})
	})
	command.Flags().StringVar(&role, "role", "designer", "designer or owner")
	return command
}

func newAccountListCommand() *cobra.Command {
	return attachAgentQuery(&cobra.Command{
		Use:     "list",
		Short:   "List the accounts",
		Example: "  sketchmix studio account list",
		Args:    cobra.NoArgs,
	}, func(call agentCall) error {
		response, err := call.agent.ListAccounts(call.ctx, connect.NewRequest(&apiv1.ListAccountsRequest{}))
		return printResponse(call, response, err, func(output io.Writer, response *apiv1.ListAccountsResponse) error {
			var rows [][]any
			for _, account := range response.GetAccounts() {
				rows = append(rows, []any{account.GetName(), formatAccountRole(account)})
			}
			return writeTable(output, "NAME\tROLE", rows)
		})
	})
}

func newAccountRemoveCommand() *cobra.Command {
	return attachAgentCall(&cobra.Command{
		Use:     "remove NAME",
		Short:   "Delete an account; its mixes stay",
		Example: "  sketchmix studio account remove maria",
		Args:    cobra.ExactArgs(1),
	}, func(call agentCall) error {
		_, err := call.agent.RemoveAccount(call.ctx, connect.NewRequest(&apiv1.Account{Name: call.arguments[0]}))
		return err
	})
}

func formatAccountRole(account *apiv1.Account) string {
	return strings.ToLower(strings.TrimPrefix(account.GetRole().String(), "ACCOUNT_ROLE_"))
}
