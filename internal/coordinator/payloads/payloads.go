// Package payloads is an experiment: the receiving node replicates each delta to a majority itself, and the Raft log
// carries only its digest. It is not safe under faults. The index is not rebuilt at start, a missing payload is not
// fetched, and snapshots omit the payloads. See journal/delta-replication.md.
package payloads

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	segmentBytes = 16 << 20
	queueLength  = 16384
	headerBytes  = 4 + 32
)

var crcTable = crc32.MakeTable(crc32.Castagnoli)

type record struct {
	digest, payload []byte
	onDurable       func()
}

type segment struct {
	file vfs.File
	path string
	// referenceCount is one per live payload, plus one while the segment is written.
	referenceCount int
}

type location struct {
	segment        *segment
	offset         int64
	sizeBytes      int
	checksum       uint32
	referenceCount int
}

// Store holds one node's payloads, each written once.
type Store struct {
	directory string
	writes    chan record
	peers     []chan record

	mutex   sync.Mutex // guards index and the reference counts
	arrived *sync.Cond
	index   map[string]*location
}

// Start serves listener, and connects to the other nodes with dialPeers.
func Start(directory string, listener net.Listener, dialPeers []func() (*tls.Conn, error)) *Store {
	store := &Store{directory: directory, writes: make(chan record, queueLength), index: map[string]*location{}}
	store.arrived = sync.NewCond(&store.mutex)
	requireSuccess(os.MkdirAll(directory, 0o700))
	go store.writeRecords()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go store.receiveRecords(connection)
		}
	}()
	for _, dial := range dialPeers {
		queue := make(chan record, queueLength)
		store.peers = append(store.peers, queue)
		go sendRecords(dial, queue)
	}
	return store
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

// Replicate sends payload to every node, and calls onDurable once a majority has synced it.
func (s *Store) Replicate(digest, payload []byte, onDurable func()) {
	var durableCount atomic.Int32
	added := record{digest, payload, func() {
		if int(durableCount.Add(1)) == (len(s.peers)+1)/2+1 {
			onDurable()
		}
	}}
	for _, queue := range s.peers {
		queue <- added
	}
	s.writes <- added
}

func writeRecord(writer *bufio.Writer, written record) {
	_, _ = writer.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(written.payload))), written.digest...))
	_, _ = writer.Write(written.payload)
}

func sendRecords(dial func() (*tls.Conn, error), queue chan record) {
	connection, err := dial()
	for ; err != nil; connection, err = dial() {
		time.Sleep(50 * time.Millisecond)
	}
	callbacks := make(chan func(), queueLength)
	go func() {
		reader := bufio.NewReader(connection)
		for _, err := reader.ReadByte(); err == nil; _, err = reader.ReadByte() {
			(<-callbacks)()
		}
	}()
	writer := bufio.NewWriterSize(connection, 64<<10)
	for sent := range queue {
		callbacks <- sent.onDurable
		if writeRecord(writer, sent); len(queue) == 0 {
			_ = writer.Flush()
			time.Sleep(time.Millisecond) // the batch interval of the log
		}
	}
}

func (s *Store) receiveRecords(connection net.Conn) {
	acknowledgements := make(chan struct{}, queueLength)
	go func() {
		for range acknowledgements {
			reply := make([]byte, 1+len(acknowledgements))
			for range len(reply) - 1 {
				<-acknowledgements
			}
			_, _ = connection.Write(reply)
		}
	}()
	reader := bufio.NewReaderSize(connection, 64<<10)
	for {
		header := make([]byte, headerBytes)
		if _, err := io.ReadFull(reader, header); err != nil {
			return
		}
		payload := make([]byte, binary.LittleEndian.Uint32(header))
		if _, err := io.ReadFull(reader, payload); err != nil {
			return
		}
		s.writes <- record{header[4:], payload, func() { acknowledgements <- struct{}{} }}
	}
}

// writeRecords syncs everything that arrived during the previous sync at once.
func (s *Store) writeRecords() {
	writer := bufio.NewWriterSize(nil, 128<<10)
	for sequence := 0; ; sequence++ {
		current := &segment{path: filepath.Join(s.directory, fmt.Sprint(sequence)), referenceCount: 1}
		var err error
		current.file, err = vfs.Default.OpenReadWrite(current.path, vfs.WriteCategoryUnspecified)
		requireSuccess(err)
		writer.Reset(current.file)
		for offset := int64(0); offset < segmentBytes; {
			group := []record{<-s.writes}
			for range len(s.writes) {
				group = append(group, <-s.writes)
			}
			locations := make([]*location, len(group))
			for i, written := range group {
				writeRecord(writer, written)
				locations[i] = &location{current, offset + headerBytes, len(written.payload), crc32.Checksum(written.payload, crcTable), 1}
				offset += int64(headerBytes + len(written.payload))
			}
			requireSuccess(writer.Flush())
			s.indexRecords(group, locations)
			requireSuccess(current.file.SyncData())
			for _, written := range group {
				written.onDurable()
			}
		}
		s.mutex.Lock()
		current.releaseReference()
		s.mutex.Unlock()
	}
}

func (s *Store) indexRecords(group []record, locations []*location) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i, written := range group {
		if existing := s.index[string(written.digest)]; existing != nil {
			existing.referenceCount++
		} else {
			s.index[string(written.digest)] = locations[i]
			locations[i].segment.referenceCount++
		}
	}
	s.arrived.Broadcast()
}

func (s *segment) releaseReference() {
	if s.referenceCount--; s.referenceCount == 0 {
		go func() { _, _ = s.file.Close(), os.Remove(s.path) }()
	}
}

// TakePayload waits until the payload has arrived, reads it and releases it.
func (s *Store) TakePayload(digest []byte) ([]byte, error) {
	s.mutex.Lock()
	for s.index[string(digest)] == nil {
		s.arrived.Wait()
	}
	found := s.index[string(digest)]
	s.mutex.Unlock()
	payload := make([]byte, found.sizeBytes)
	if _, err := found.segment.file.ReadAt(payload, found.offset); err != nil || crc32.Checksum(payload, crcTable) != found.checksum {
		return nil, fmt.Errorf("payload %x is unreadable or damaged: %w", digest, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if found.referenceCount--; found.referenceCount == 0 {
		delete(s.index, string(digest))
		found.segment.releaseReference()
	}
	return payload, nil
}
