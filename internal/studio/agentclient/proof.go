package agentclient

import (
	"bufio"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// Any local program can listen on a loopback port once the agent has stopped. So on each new connection without TLS, the
// agent first proves that it knows the client's token, and the client sends nothing else until then:
//
//	key      = SHA-256(token), which is what the agent stores
//	request  = GET /agent-proof?key=hex(SHA-256(key))&challenge=RANDOM
//	response = hex(HMAC-SHA-256(key, "sketchmix agent proof\n" + challenge + "\n" + the server's IP:PORT))
//
// The address keeps a program on the old port from relaying the challenge to the agent on its new one.

const (
	// ProofPath is where NewProofHandler must be served.
	ProofPath = "/agent-proof"
	// maxProofResponseBytes bounds what is read from a server that is not authenticated yet.
	maxProofResponseBytes = 4096
)

// HashToken returns the form in which the agent stores a token.
func HashToken(token string) []byte {
	hash := sha256.Sum256([]byte(token))
	return hash[:]
}

// GetKeyID returns the public name of a token hash.
func GetKeyID(tokenHash []byte) string {
	hash := sha256.Sum256(tokenHash)
	return hex.EncodeToString(hash[:])
}

func computeProof(tokenHash []byte, challenge string, server net.Addr) []byte {
	code := hmac.New(sha256.New, tokenHash)
	fmt.Fprintf(code, "sketchmix agent proof\n%s\n%s", challenge, server)
	return hex.AppendEncode(nil, code.Sum(nil))
}

// NewProofHandler returns the agent's side. findTokenHash returns nil for an unknown key ID.
func NewProofHandler(findTokenHash func(keyID string) []byte) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		query := request.URL.Query()
		tokenHash := findTokenHash(query.Get("key"))
		if tokenHash == nil {
			http.Error(writer, "key belongs to no token", http.StatusUnauthorized)
			return
		}
		server, _ := request.Context().Value(http.LocalAddrContextKey).(net.Addr)
		_, _ = writer.Write(computeProof(tokenHash, query.Get("challenge"), server))
	})
}

// dialAgent returns a connection whose server has proved that it knows token.
func dialAgent(ctx context.Context, address, token string, timeout time.Duration) (net.Conn, error) {
	deadline := time.Now().Add(timeout)
	connection, err := (&net.Dialer{Deadline: deadline}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	_ = connection.SetDeadline(deadline) // It fails only on a closed connection, and then so does the request.
	if err := requestProof(connection, HashToken(token)); err != nil {
		_ = connection.Close()
		return nil, err
	}
	return connection, connection.SetDeadline(time.Time{})
}

func requestProof(connection net.Conn, tokenHash []byte) error {
	challenge, server := rand.Text(), connection.RemoteAddr()
	const format = "GET %s?key=%s&challenge=%s HTTP/1.1\r\nHost: %s\r\n\r\n"
	if _, err := fmt.Fprintf(connection, format, ProofPath, GetKeyID(tokenHash), challenge, server); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(connection, maxProofResponseBytes)), nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	proof, err := io.ReadAll(response.Body)
	if err == nil && !hmac.Equal(proof, computeProof(tokenHash, challenge, server)) {
		return connect.NewError(connect.CodeUnauthenticated, apiv1.NewAgentError(apiv1.AgentErrorCode_AGENT_ERROR_CODE_TOKEN_INVALID,
			"the token belongs to no account at %s, or the program there is not this studio's agent, so nothing was sent to it", server))
	}
	return err
}
