package studio

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
)

// postWithToken returns the status code and the body of the response.
func (s *testStudio) postWithToken(ctx context.Context, path, token string, body io.Reader) (int, []byte) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.agent.GetURL()+path, body)
	require.NoError(s.t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}, "Expect": {"100-continue"}}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	require.NoError(s.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	return response.StatusCode, content
}

func TestEndedTokenFinishesNoCallThatItBegan(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	studio := studios[0]
	startAgents(studio)
	for name, endToken := range map[string]func(*apiv1.Account){
		"removed": func(account *apiv1.Account) { callAgent(studio, studio.api.RemoveAccount, account) },
		"reset":   func(account *apiv1.Account) { callAgent(studio, studio.api.ResetToken, account) },
	} {
		account := &apiv1.Account{Name: name, Role: apiv1.AccountRole_ACCOUNT_ROLE_OWNER}
		token := callAgent(studio, studio.api.AddAccount, account).GetToken()
		// The server sends 100 Continue when it reads the body, which is after the authentication.
		isReading, statusCode := make(chan struct{}), make(chan int, 1)
		ctx := httptrace.WithClientTrace(studio.ctx, &httptrace.ClientTrace{Got100Continue: func() { close(isReading) }})
		reader, writer := io.Pipe()
		go func() {
			code, _ := studio.postWithToken(ctx, apiv1connect.AgentServiceAddAccountProcedure, token, reader)
			statusCode <- code
		}()
		<-isReading
		endToken(account)
		_, _ = io.WriteString(writer, `{"name": "successor", "role": "ACCOUNT_ROLE_OWNER"}`)
		require.NoError(t, writer.Close())
		require.Equal(t, http.StatusUnauthorized, <-statusCode, name)
	}
	require.Len(t, callAgent(studio, studio.api.ListAccounts, &apiv1.ListAccountsRequest{}).GetAccounts(), 2)
}
