package rpc

import (
	"crypto/tls"
	"net"
	"sync"
)

// Socket is a TLS connection whose records of one Write leave in one system call, which also wakes the peer only once.
type Socket struct {
	net.Conn
	secured *tls.Conn
	records *recordWriter
	// writeMutex is held during Write.
	writeMutex sync.Mutex
}

// NewSocket secures socket with secure, which is tls.Client or tls.Server.
func NewSocket(socket net.Conn, secure func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *Socket {
	records := &recordWriter{Conn: socket}
	secured := secure(records, config)
	return &Socket{Conn: secured, secured: secured, records: records}
}

// GetTLS returns the TLS connection, whose handshake must be complete before the first Write.
func (s *Socket) GetTLS() *tls.Conn { return s.secured }

func (s *Socket) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.records.startBatch()
	count, err := s.secured.Write(data)
	if flushErr := s.records.finishBatch(); flushErr != nil {
		return 0, flushErr
	}
	return count, err
}

// Close sends the closing alert unless a Write is blocked.
func (s *Socket) Close() error {
	if !s.writeMutex.TryLock() {
		return s.records.Close()
	}
	defer s.writeMutex.Unlock()
	return s.secured.Close()
}

// recordWriter lies below TLS. Outside a batch it writes through, as handshakes and alerts require.
type recordWriter struct {
	net.Conn

	mutex sync.Mutex // guards the fields below
	// batch is set between startBatch and finishBatch.
	batch *[]byte
	// err is permanent, because TLS cannot continue after a partial write.
	err error
}

func (w *recordWriter) startBatch() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.batch = acquireBuffer(0)
}

func (w *recordWriter) Write(record []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.batch != nil {
		*w.batch = append(*w.batch, record...)
	} else if err := w.writeRecords(record); err != nil {
		return 0, err
	}
	return len(record), nil
}

func (w *recordWriter) finishBatch() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	batch := w.batch
	defer releaseBuffer(batch)
	w.batch = nil
	return w.writeRecords(*batch)
}

func (w *recordWriter) writeRecords(records []byte) error {
	if w.err == nil && len(records) > 0 {
		_, w.err = w.Conn.Write(records)
	}
	return w.err
}
