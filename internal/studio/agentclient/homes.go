package agentclient

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
)

// A studio with a standby has two homes, each of which serves the local API: the standby forwards each request to the agent.
const (
	// HomesHeader is in each response of such a studio. It holds the SHA-256 of the public key that both homes present, in
	// hexadecimal, and then their https URLs, separated by spaces.
	HomesHeader = "Sketchmix-Homes"
	// ForwardedHeader marks a response that the standby has passed on.
	ForwardedHeader = "Sketchmix-Forwarded"
	// NotActingHeader marks the error of a home that cannot act as the agent. Its value is NotExecuted or MaybeExecuted.
	NotActingHeader = "Sketchmix-Not-Acting"
	NotExecuted     = "not-executed"
	MaybeExecuted   = "maybe-executed"
	// AgentOffHeader marks the error AGENT_OFF, whose request has not been executed.
	AgentOffHeader = "Sketchmix-Agent-Off"
	// CutOffHeader marks the answer to a read from an agent that may have a successor.
	CutOffHeader = "Sketchmix-Cut-Off"
	// OmittedMixCountHeader has the number of mixes that such an agent has left out of a list, because its state of them may be wrong.
	OmittedMixCountHeader = "Sketchmix-Omitted-Mix-Count"
	// ProbePath answers an account's POST request with the status 200 while the home acts as the agent, or reaches it.
	ProbePath = "/agent-probe"
	// HomeServicePrefix precedes the path of a restriction that a standby stores in its own home, because it reaches no agent.
	HomeServicePrefix = "/without-agent"
)

// knownHomes is the latest HomesHeader of a target, and the URL that has answered last.
type knownHomes struct{ header, lastURL string }

func (k knownHomes) listURLs() []string {
	_, urls, _ := strings.Cut(k.header, " ")
	return strings.Fields(urls)
}

// newTLS accepts the homes' key under any name, because each home signs its own certificate.
func (k knownHomes) newTLS() *tls.Config {
	keyText, _, _ := strings.Cut(k.header, " ")
	expected, _ := hex.DecodeString(keyText) // An invalid text matches no key.
	return &tls.Config{
		InsecureSkipVerify: true, // VerifyConnection replaces the check of the chain.
		VerifyConnection: func(state tls.ConnectionState) error {
			if actual := sha256.Sum256(state.PeerCertificates[0].RawSubjectPublicKeyInfo); !bytes.Equal(actual[:], expected) {
				return errors.New("the server is no home of this studio")
			}
			return nil
		},
	}
}

// getCachePath depends on the fingerprint, so that a key is trusted only for the certificate that has vouched for it.
func (t Target) getCachePath() string {
	name := t.URL + " " + t.Fingerprint
	if t.Home != "" {
		name, _ = filepath.Abs(t.Home) // After an error, the home has no entry of its own.
	}
	if t.CacheDirectory == "" || name == "" {
		return ""
	}
	return filepath.Join(t.CacheDirectory, fmt.Sprintf("%.16x", sha256.Sum256([]byte(name))))
}

func (t Target) readKnownHomes() (known knownHomes) {
	content, _ := os.ReadFile(t.getCachePath()) // Without the file, the next response names the homes.
	known.header, known.lastURL, _ = strings.Cut(strings.TrimSpace(string(content)), "\n")
	return known
}

// ForgetHomes makes later clients of the target send nothing to the homes that earlier ones have learned of.
func (t Target) ForgetHomes() { t.writeKnownHomes(knownHomes{}) }

// writeKnownHomes ignores errors, which cost only the failover of a later command.
func (t Target) writeKnownHomes(known knownHomes) {
	if path := t.getCachePath(); known.header == "" {
		_ = os.Remove(path)
	} else if path != "" && os.MkdirAll(t.CacheDirectory, 0o700) == nil {
		_ = atomicfile.WriteFile(path, fmt.Appendf(nil, "%s\n%s\n", known.header, known.lastURL))
	}
}
