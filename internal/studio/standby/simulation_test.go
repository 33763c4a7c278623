package standby

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
)

const simulatedLeaseDuration = 10 * time.Second

// simulation runs real Homes against a coordinator, disks and links in memory. Each agent appends numbers to a set, and checks that
// a confirmed write has seen every number that was confirmed before it began. A lost write and a second acting agent both break that.
type simulation struct {
	t          *testing.T
	goroutines sync.WaitGroup

	mutex  sync.Mutex // guards the fields below, and those of each machine
	random *rand.Rand
	// hasFaults delays and loses messages, and expires the lease early, as a wrong clock would.
	hasFaults bool
	// replacesFollowers lets a new connection end that of another follower, as mirror.Source does. Otherwise the first one stays.
	replacesFollowers bool
	lease             *apiv1.AgentLease
	history           []*apiv1.AgentLease
	// loneKey is the studio's key while its lease has no homes.
	loneKey []byte
	// removedKeys outlasts a rollback, as in a restore with a roster. Only a test adds to it.
	removedKeys   [][]byte
	lastHeardTime time.Time
	machines      []*machine
	lastNumber    uint64
	// confirmed holds each confirmed write in order, and confirmedBy the machine of the last.
	confirmed     []uint64
	confirmedBy   *machine
	takeoverCount int
}

// machine is one directory with its process.
type machine struct {
	*simulation
	key         []byte
	directoryID uint64
	file        leaseFile
	writes      map[uint64]bool
	instances   []uint64
	// workerAddresses are those that it publishes as a standby.
	workerAddresses []string

	isPaused, isOffline, isOffLAN bool
	// isDiskFull fails each write, and failsToStart each start of an agent.
	isDiskFull, failsToStart bool
	// home is that of the latest process.
	home *Home
	// stop is nil unless a process runs.
	stop func(isClean bool)
	// source is nil unless an agent runs.
	source *source
}

// source is an agent's side of the replication.
type source struct {
	follower   *machine
	followerID string
}

func newSimulation(t *testing.T, seed uint64) *simulation {
	s := &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0)), lease: &apiv1.AgentLease{Counter: 1}}
	for index, name := range []string{"laptop", "desk"} {
		s.lease.Homes = append(s.lease.Homes, &apiv1.StudioHome{Name: name, KeyFingerprint: []byte(name), DirectoryId: uint64(index + 1)})
	}
	for index, home := range s.lease.Homes {
		s.machines = append(s.machines, &machine{
			simulation: s, key: home.KeyFingerprint, directoryID: home.DirectoryId, writes: map[uint64]bool{},
			file: leaseFile{
				KeyFingerprint: home.KeyFingerprint, Lease: s.lease, Report: &apiv1.LeaseReport{Counter: 1, IsHolder: index == 0}, HolderDirectoryID: 1,
			},
		})
	}
	s.history = []*apiv1.AgentLease{s.lease}
	return s
}

func getLocked[T any](s *simulation, get func() T) T {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return get()
}

func (s *simulation) runLocked(run func()) { getLocked(s, func() bool { run(); return true }) }

func (s *simulation) isFaultDueLocked(inverseRate int) bool {
	return s.hasFaults && s.random.IntN(inverseRate) == 0
}

func (s *simulation) drawDelay() time.Duration {
	return getLocked(s, func() time.Duration {
		if s.isFaultDueLocked(40) {
			return time.Duration(s.random.Int64N(int64(20 * time.Second)))
		}
		return time.Duration(s.random.Int64N(int64(20 * time.Millisecond)))
	})
}

// waitForMessage returns after a message's delay, once the machine is not paused.
func (m *machine) waitForMessage(ctx context.Context) error {
	_ = clock.Sleep(ctx, m.drawDelay())
	for getLocked(m.simulation, func() bool { return m.isPaused }) {
		time.Sleep(200 * time.Millisecond)
	}
	return ctx.Err()
}

// callCoordinator applies a request also after its caller has given up.
func (m *machine) callCoordinator(ctx context.Context, apply func() (*apiv1.AgentLease, error)) (*apiv1.AgentLease, error) {
	type reply struct {
		lease *apiv1.AgentLease
		err   error
	}
	replies := make(chan reply, 1)
	if getLocked(m.simulation, func() bool { return !m.isOffline }) && ctx.Err() == nil {
		m.goroutines.Go(func() {
			time.Sleep(m.drawDelay())
			m.runLocked(func() {
				if !m.isEnrolledLocked() {
					replies <- reply{nil, connect.NewError(connect.CodeUnauthenticated, errors.New("the key has ended"))}
				} else if lease, err := apply(); !m.isOffline && !m.isFaultDueLocked(30) {
					replies <- reply{lease, err}
				}
			})
		})
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case received := <-replies:
		if err := m.waitForMessage(ctx); err != nil {
			return nil, err
		}
		return received.lease, received.err
	}
}

func (m *machine) isEnrolledLocked() bool {
	return m.lease.FindHome(m.key) >= 0 || !m.lease.HasStandby() && bytes.Equal(m.key, m.loneKey)
}

func (s *simulation) readLeaseLocked() *apiv1.AgentLease {
	lease := s.lease.CloneVT()
	lease.RemovedHomeKeys = s.removedKeys
	lease.IsExpired = lease.Instance == 0 || time.Since(s.lastHeardTime) >= simulatedLeaseDuration
	return lease
}

func (m *machine) GetLease(ctx context.Context) (*apiv1.AgentLease, error) {
	return m.callCoordinator(ctx, func() (*apiv1.AgentLease, error) { return m.readLeaseLocked(), nil })
}

func (m *machine) UpdateLease(ctx context.Context, request *apiv1.UpdateLeaseRequest) (*apiv1.AgentLease, error) {
	return m.callCoordinator(ctx, func() (*apiv1.AgentLease, error) {
		if request.Generation != m.lease.Generation || request.Counter != m.lease.Counter {
			return nil, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_CONFLICT, "outdated")
		}
		next, err := m.readLeaseLocked().ApplyUpdate(request)
		if err != nil {
			return nil, err
		}
		if !next.HasStandby() {
			m.loneKey = m.key
		}
		if m.lease, m.history = next, append(m.history, next); request.Action == apiv1.LeaseAction_LEASE_ACTION_ACQUIRE {
			m.lastHeardTime = time.Now()
		}
		return m.readLeaseLocked(), nil
	})
}

func (*machine) Close() {}

// rollBackCoordinatorLocked starts a new generation from any earlier lease.
func (s *simulation) rollBackCoordinatorLocked() {
	s.restoreLeaseLocked(s.history[s.random.IntN(len(s.history))])
}

// restoreLeaseLocked starts a new generation from earlier, which is the first machine's if it has no homes.
func (s *simulation) restoreLeaseLocked(earlier *apiv1.AgentLease) {
	s.lease, s.loneKey = earlier.CloneVT(), s.machines[0].key
	s.lease.Generation, s.lease.Instance, s.lease.AwaitsReports, s.lease.IsSynchronized = s.random.Uint64(), 0, earlier.HasStandby(), false
	for _, home := range s.lease.Homes {
		home.Report = nil
	}
}

func (m *machine) copyDirectoryLocked() *machine {
	copied := &machine{
		simulation: m.simulation, key: m.key, directoryID: uint64(len(m.machines) + 1), file: m.file, writes: maps.Clone(m.writes),
	}
	m.machines = append(m.machines, copied)
	return copied
}

// startProcess is the loop of studio.Run.
func (m *machine) startProcess() {
	// A killed process writes nothing, although its goroutines take a moment to end.
	killCtx, kill := context.WithCancel(context.Background())
	ctx, cancel := context.WithCancel(killCtx)
	home := newHome(m.key, m.directoryID, getLocked(m.simulation, func() leaseFile { return m.file }), m)
	home.config.Logger = slog.New(slog.DiscardHandler)
	checkDiskLocked := func() error {
		if m.isDiskFull {
			return errors.New("no space left on device")
		}
		return killCtx.Err()
	}
	home.probeDisk = func() error { return wrapWriteError(getLocked(m.simulation, checkDiskLocked)) }
	home.writeFile = func(next leaseFile) (err error) {
		m.runLocked(func() {
			if err = checkDiskLocked(); err == nil {
				m.file = next
			}
		})
		return err
	}
	m.home = home
	var process sync.WaitGroup
	process.Go(func() {
		for role := home.RefreshRole(ctx); ctx.Err() == nil; role = home.GetRole() {
			switch role {
			case RoleAgent:
				if getLocked(m.simulation, func() bool { return m.failsToStart }) {
					home.returnLease()
					return
				}
				err := m.runAgent(ctx, home)
				home.EndTerm(err == nil && killCtx.Err() == nil)
			case RoleStandby:
				home.RunStandbyLoop(ctx, Standby{
					Follow: m.followAgent, GetWriteCount: m.countWrites, ListAddresses: func() (_, _ []string) { return m.workerAddresses, nil },
				})
			default:
				_ = home.Report(ctx)
			}
		}
	})
	m.stop = func(isClean bool) {
		defer kill()
		if !isClean {
			kill()
		}
		cancel()
		m.runLocked(func() { m.isPaused = false })
		process.Wait()
		m.stop = nil
	}
}

func (m *machine) countWrites() uint64 {
	return getLocked(m.simulation, func() uint64 { return uint64(len(m.writes)) })
}

func listNoAddresses() (_, _ []string) { return nil, nil }

func (m *machine) runAgent(ctx context.Context, home *Home) error {
	ctx, cancel := context.WithCancel(ctx)
	own := new(source)
	instances := getLocked(m.simulation, func() []uint64 {
		m.instances, m.source = append([]uint64{m.random.Uint64() | 1}, m.instances...), own
		return m.instances
	})
	var loops sync.WaitGroup
	defer m.runLocked(func() { m.source = nil })
	defer loops.Wait()
	defer cancel()
	home.BeginTerm(ctx, Agent{
		Instances: instances, ListAddresses: listNoAddresses,
		WaitForReplica: func(ctx context.Context) (string, error) { return m.waitForReplica(ctx, own) },
		MayBeFenced: func() bool {
			return getLocked(m.simulation, func() bool { return !m.isOffline && m.lease.Instance != instances[0] })
		},
	})
	loops.Go(func() {
		for ; ctx.Err() == nil; _ = clock.Sleep(ctx, time.Second) {
			m.runLocked(func() {
				if m.isFaultDueLocked(20) {
					m.lastHeardTime = time.Time{}
				} else if !m.isPaused && !m.isOffline && m.lease.Instance == instances[0] {
					m.lastHeardTime = time.Now()
				}
			})
		}
	})
	for range 2 {
		loops.Go(func() {
			for ; m.waitForMessage(ctx) == nil; _ = clock.Sleep(ctx, 700*time.Millisecond) {
				m.writeNumber(ctx, home)
			}
		})
	}
	return home.RunAgentLoop(ctx)
}

func (m *machine) writeNumber(ctx context.Context, home *Home) {
	var number, missingNumber uint64
	m.runLocked(func() {
		m.lastNumber++
		number, m.writes[m.lastNumber] = m.lastNumber, true
		for _, confirmed := range m.confirmed {
			if !m.writes[confirmed] {
				missingNumber = confirmed
			}
		}
	})
	if home.Confirm(ctx) != nil {
		return
	}
	m.runLocked(func() {
		if missingNumber != 0 {
			m.t.Errorf("directory %d has confirmed write %d without the confirmed write %d", m.directoryID, number, missingNumber)
		}
		if m.confirmedBy != nil && m.confirmedBy != m {
			m.takeoverCount++
		}
		m.confirmed, m.confirmedBy = append(m.confirmed, number), m
	})
}

func (m *machine) waitForReplica(ctx context.Context, own *source) (followerID string, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	sent := getLocked(m.simulation, func() map[uint64]bool { return maps.Clone(m.writes) })
	if getLocked(m.simulation, func() bool { return own.follower == nil }) || clock.Sleep(ctx, m.drawDelay()) != nil {
		return "", errUnreachable
	}
	m.runLocked(func() {
		if follower := own.follower; follower == nil || follower.isPaused || follower.isOffLAN || m.isOffLAN {
			err = errUnreachable
		} else {
			maps.Copy(follower.writes, sent)
			followerID = own.followerID
		}
	})
	return followerID, errors.Join(err, m.waitForMessage(ctx))
}

func (m *machine) followAgent(ctx context.Context, holder *apiv1.StudioHome, followerID string) error {
	var agent *machine
	var followed *source
	m.runLocked(func() {
		for _, other := range m.machines {
			if other.directoryID == holder.DirectoryId && other.source != nil && (other.source.follower == nil || m.replacesFollowers && !m.isOffLAN && !m.isPaused) &&
				followed == nil {
				agent, followed = other, other.source
				followed.follower, followed.followerID = m, followerID
			}
		}
	})
	if followed == nil {
		return errUnreachable
	}
	defer m.runLocked(func() {
		if followed.follower == m {
			followed.follower = nil
		}
	})
	for getLocked(m.simulation, func() bool {
		return agent.source == followed && followed.follower == m && !m.isOffLAN && !agent.isOffLAN
	}) &&
		clock.Sleep(ctx, 200*time.Millisecond) == nil {
	}
	return io.EOF
}

// waitUntil fails the test unless condition, which runs under the mutex, holds within timeout.
func (s *simulation) waitUntil(timeout time.Duration, description string, condition func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(timeout); !getLocked(s, condition); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("expected within %s: %s; the lease is %s", timeout, description, getLocked(s, func() string { return fmt.Sprint(s.lease) }))
		}
	}
}

func (s *simulation) stopMachines() {
	for _, stopped := range s.machines {
		if stopped.stop != nil {
			stopped.stop(false)
		}
	}
	s.goroutines.Wait()
}

// healMachines ends all faults, and waits until the standby is synchronized.
func (s *simulation) healMachines() {
	s.t.Helper()
	for _, healed := range s.machines {
		s.runLocked(func() { s.hasFaults, healed.isPaused, healed.isOffline, healed.isOffLAN = false, false, false, false })
		if healed.stop == nil {
			healed.startProcess()
		}
	}
	time.Sleep(25 * time.Second) // Delayed messages arrive.
	confirmedCount := getLocked(s, func() int { return len(s.confirmed) })
	s.waitUntil(time.Minute, "a confirmed write and a synchronized standby", func() bool {
		return len(s.confirmed) > confirmedCount && s.lease.IsSynchronized
	})
}
