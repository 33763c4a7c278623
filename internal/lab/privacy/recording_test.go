package privacy

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"log/slog"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/storage"
	"github.com/sketchmix/sketchmix/internal/coordinator/server"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// The sources of an encodedMessage.
const (
	sourceRequest = "request"
	sourceLog     = "log"
	sourceState   = "state"
)

// encodedMessage is a protobuf message that a node received or stored. message is an empty one of its type.
type encodedMessage struct {
	source  string
	message proto.Message
	data    []byte
}

// requestRecorder keeps every request that any node's client port receives, after TLS.
type requestRecorder struct {
	mutex    sync.Mutex
	requests []*recordedRequest
}

type recordedRequest struct {
	recorder *requestRecorder
	uri      string
	header   http.Header
	body     []byte
}

func (r *requestRecorder) wrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		recorded := &recordedRequest{recorder: r, uri: request.RequestURI, header: request.Header.Clone()}
		r.mutex.Lock()
		r.requests = append(r.requests, recorded)
		r.mutex.Unlock()
		request.Body = struct {
			io.Reader
			io.Closer
		}{io.TeeReader(request.Body, recorded), request.Body}
		next.ServeHTTP(writer, request)
	})
}

func (r *recordedRequest) Write(data []byte) (int, error) {
	r.recorder.mutex.Lock()
	defer r.recorder.mutex.Unlock()
	r.body = append(r.body, data...)
	return len(data), nil
}

// headerPatterns lists the headers that a request may have.
var headerPatterns = map[string]string{
	apiv1.InstanceHeader:       `^[0-9a-f]{1,16}$`,
	apiv1.EpochHeader:          `^[0-9a-f]{1,16},[0-9a-f]{1,2}$`,
	"Content-Type":             `^application/(connect\+)?proto$`,
	"Content-Length":           `^\d+$`,
	"Connect-Protocol-Version": `^1$`,
	"Connect-Timeout-Ms":       `^\d+$`,
	"Sketchmix-Protocol":       `^3$`,
	"Accept-Encoding":          `^(gzip|identity)$`,
	"Connect-Accept-Encoding":  `^gzip$`,
	"User-Agent":               `^connect-go/[\w.-]+ \(go[\w.:-]+\)$`,
}

// listMessages requires that each request calls a method of the schema, and splits its body into messages. The instance
// header must be a single integer that is constant for each of agentCount agents.
func (r *requestRecorder) listMessages(t *testing.T, agentCount int) (messages []encodedMessage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	instances := map[string]bool{}
	for _, request := range r.requests {
		if instance := request.header.Get(apiv1.InstanceHeader); instance != "" {
			instances[instance] = true
		}
		for name, values := range request.header {
			if name == apiv1.TentativeInstanceHeader {
				require.Equal(t, request.header.Values(apiv1.InstanceHeader), values, "%s must repeat the instance", name)
				continue
			}
			require.Contains(t, headerPatterns, name)
			require.Regexp(t, headerPatterns[name], strings.Join(values, ","))
		}
		methodName := protoreflect.FullName(strings.ReplaceAll(request.uri[1:], "/", "."))
		descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(methodName)
		require.NoError(t, err, request.uri)
		input := descriptor.(protoreflect.MethodDescriptor).Input()
		if request.header.Get("Content-Type") == "application/proto" {
			messages = append(messages, encodedMessage{sourceRequest, dynamicpb.NewMessage(input), request.body})
			continue
		}
		const prefixBytes = 5
		for body := request.body; len(body) >= prefixBytes; {
			require.Zero(t, body[0], "flags of an envelope")
			end := prefixBytes + int(binary.BigEndian.Uint32(body[1:]))
			if end > len(body) {
				break // The connection closed within its last message.
			}
			messages = append(messages, encodedMessage{sourceRequest, dynamicpb.NewMessage(input), body[prefixBytes:end]})
			body = body[end:]
		}
	}
	require.Len(t, instances, agentCount)
	return messages
}

// readLog returns every command in the Raft log of a stopped node, which must not have truncated it.
func readLog(t *testing.T, home, name string) (messages []encodedMessage) {
	options := storage.Options{
		FS: vfs.Default, Directory: pki.GetStateDirectory(home), Logger: slog.New(slog.DiscardHandler),
		OnBackgroundError: func(error) {},
	}
	disk, err := storage.Open(options, name, server.NewStateMachine())
	require.NoError(t, err)
	defer disk.Close()
	log := disk.GetState().Log
	firstIndex, err := log.FirstIndex()
	require.NoError(t, err)
	require.LessOrEqual(t, firstIndex, uint64(2), "only the initial membership precedes the log")
	entries, err := log.Entries(firstIndex, disk.GetState().Last.Index+1, math.MaxUint64)
	require.NoError(t, err)
	for _, entry := range entries {
		require.Equal(t, raftpb.EntryNormal, entry.GetType())
		if len(entry.GetData()) > 0 {
			batch, err := protocol.DecodeBatch(entry.GetData())
			require.NoError(t, err)
			for _, command := range batch.Commands {
				messages = append(messages, encodedMessage{sourceLog, &statepb.Command{}, command})
			}
		}
	}
	return messages
}

// stateRecordTypes maps the first byte of a state key to the type of its value.
var stateRecordTypes = map[byte]proto.Message{
	'g': &statepb.Globals{}, 'o': &apiv1.Model{}, 'O': &apiv1.Model{},
	's': &statepb.StudioRecord{}, 'l': &statepb.MixRecord{}, 'm': &statepb.MixRecord{},
	'r': &apiv1.Receipt{}, 'v': &apiv1.Version{}, 'c': &apiv1.Checkpoint{}, 'a': &apiv1.AuditEvent{},
	'p': &apiv1.StudioProfile{}, 'D': &apiv1.CommittedLog{}, 'L': &statepb.DepositList{},
}

// readState returns every record of the state store, which a backup copies whole. No round may be open.
func readState(t *testing.T, cluster *coordinatortest.Cluster) (messages []encodedMessage) {
	path := filepath.Join(cluster.Directory, "backup")
	require.NoError(t, cluster.Admin.WriteBackup(coordinatortest.NewContext(t), path))
	stream, err := os.ReadFile(path)
	require.NoError(t, err)
	stream, isVersion1 := bytes.CutPrefix(stream, []byte("sketchmix-state\n\x01\x00\x00\x00"))
	require.True(t, isVersion1)
	for binary.LittleEndian.Uint32(stream) != 0 {
		keyEnd := 8 + binary.LittleEndian.Uint32(stream)
		valueEnd := keyEnd + binary.LittleEndian.Uint32(stream[4:])
		key, value := stream[8:keyEnd], stream[keyEnd:valueEnd]
		if stream = stream[valueEnd:]; string(key) == "checkpoint" { // The replica's position and members.
			continue
		}
		recordType, maxKeyBytes := stateRecordTypes[key[1]], 32
		if key[1] == 'T' { // A deposit's key also holds its digest, which is followed by the letter of the part.
			if maxKeyBytes += sha256.Size; key[2+bytes.IndexByte(key[2:], 0)+1+sha256.Size] == 'k' {
				recordType = &apiv1.DepositKey{}
			}
		}
		require.LessOrEqual(t, len(key), maxKeyBytes, "a key holds only numbers and IDs: %q", key)
		if recordType != nil {
			messages = append(messages, encodedMessage{sourceState, recordType.ProtoReflect().New().Interface(), value})
		} else if key[1] == 'h' || key[1] == 'T' { // A sealed head and a deposit's delta are stored as bare payloads.
			row, err := proto.Marshal(&apiv1.Row{Payload: value})
			require.NoError(t, err)
			messages = append(messages, encodedMessage{sourceState, &apiv1.Row{}, row})
		} else {
			require.LessOrEqual(t, len(value), 8, "the value of an index key is at most one number: %q", key)
		}
	}
	return messages
}
