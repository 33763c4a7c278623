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
		newAccountAddCommand(), newAccountListCommand(), newAccountRemoveCommand(), newAccountResetCommand(), newAccountStyleCommand())
}

func newAccountAddCommand() *cobra.Command {
	var role, style string
	command := attachAgentQuery(&cobra.Command{
		Use:     "add NAME",
		Short:   "Create an account and print its token, which is shown only once",
		Example: "  sketchmix studio account add maria --style maria\n  sketchmix studio account add kenji --role owner",
		Args:    cobra.ExactArgs(1),
	}, func(call agentCall) error {
		account := &apiv1.Account{Name: call.arguments[0], DefaultStyle: style}
		account.Role = apiv1.AccountRole(apiv1.AccountRole_value["ACCOUNT_ROLE_"+strings.ToUpper(role)])
		if account.GetRole() == apiv1.AccountRole_ACCOUNT_ROLE_UNSPECIFIED {
			return fmt.Errorf("--role is %q, expected designer or owner", role)
		}
		response, err := call.agent.AddAccount(call.ctx, connect.NewRequest(account))
		return printResponse(call, response, err, printAccountToken)
	})
	command.Flags().StringVar(&role, "role", "designer", "designer or owner")
	command.Flags().StringVar(&style, "style", "",
		"`name` of the style that the account's mixes start from (default: the default style)")
	return command
}

func printAccountToken(output io.Writer, response *apiv1.AddAccountResponse) error {
	_, err := fmt.Fprintln(output, response.GetToken())
	return err
}

func newAccountResetCommand() *cobra.Command {
	return attachRevocation(&cobra.Command{
		Use:     "reset NAME",
		Short:   "Replace an account's token and print the new one; the account keeps its mixes and photos",
		Example: "  sketchmix studio account reset maria",
		Args:    cobra.ExactArgs(1),
	}, func(call agentCall) (connect.AnyResponse, error) {
		response, err := call.agent.ResetToken(call.ctx, connect.NewRequest(&apiv1.Account{Name: call.arguments[0]}))
		return response, printResponse(call, response, err, printAccountToken)
	})
}

func newAccountStyleCommand() *cobra.Command {
	request := &apiv1.Account{}
	command := attachAgentQuery(&cobra.Command{
		Use:     "style STYLE",
		Short:   "Set the style that an account's mixes start from; \"\" is the studio's default style",
		Example: "  sketchmix studio account style flats\n  sketchmix studio account style maria --account maria",
		Args:    cobra.ExactArgs(1),
	}, func(call agentCall) error {
		request.DefaultStyle = call.arguments[0]
		response, err := call.agent.SetDefaultStyle(call.ctx, connect.NewRequest(request))
		return printResponse(call, response, err, func(output io.Writer, account *apiv1.Account) error {
			return printAccounts(output, &apiv1.ListAccountsResponse{Accounts: []*apiv1.Account{account}})
		})
	})
	command.Flags().StringVar(&request.Name, "account", "", "`name` of the account, for an owner (default: your own)")
	return command
}

func printAccounts(output io.Writer, response *apiv1.ListAccountsResponse) error {
	var rows [][]any
	for _, account := range response.GetAccounts() {
		rows = append(rows, []any{account.GetName(), formatAccountRole(account), formatStyleName(account.GetDefaultStyle())})
	}
	return writeTable(output, "NAME\tROLE\tSTYLE", rows)
}

func newAccountListCommand() *cobra.Command {
	return attachAgentQuery(&cobra.Command{
		Use:     "list",
		Short:   "List the accounts",
		Example: "  sketchmix studio account list",
		Args:    cobra.NoArgs,
	}, func(call agentCall) error {
		response, err := call.agent.ListAccounts(call.ctx, connect.NewRequest(&apiv1.ListAccountsRequest{}))
		return printResponse(call, response, err, printAccounts)
	})
}

func newAccountRemoveCommand() *cobra.Command {
	return attachRevocation(&cobra.Command{
		Use:     "remove NAME",
		Short:   "Delete an account with the photos, sketches and blends that it keeps; its mixes stay",
		Example: "  sketchmix studio account remove maria",
		Args:    cobra.ExactArgs(1),
	}, func(call agentCall) (connect.AnyResponse, error) {
		response, err := call.agent.RemoveAccount(call.ctx, connect.NewRequest(&apiv1.Account{Name: call.arguments[0]}))
		return response, printNothing(call, err)
	})
}

func formatAccountRole(account *apiv1.Account) string {
	return strings.ToLower(strings.TrimPrefix(account.GetRole().String(), "ACCOUNT_ROLE_"))
}
