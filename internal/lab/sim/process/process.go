// Package process supervises the child processes of a simulation and reserves their ports.
package process

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"time"
)

const (
	logTailBytes     = 8 << 10
	logTailLineCount = 20
)

// Config describes a child process.
type Config struct {
	Name       string
	Executable string
	Arguments  []string
	// Environment is the child's whole environment.
	Environment []string
	// LogPath is the file to which every start appends standard output and standard error.
	LogPath string
	// OnUnexpectedExit is called if the process exits other than by Kill. The error quotes the end of the log.
	OnUnexpectedExit func(error)
}

// Usage is the resource usage of a process over all its starts.
type Usage struct {
	CPUTime      time.Duration
	PeakRSSBytes int64
}

// Process is a child process that can be killed and started again. It is safe for concurrent use.
type Process struct {
	config Config

	mutex sync.Mutex // guards the fields below
	// current is nil while the process is not running.
	current        *execution
	usage          Usage
	toleratesExits bool
}

// execution is one start of a process.
type execution struct {
	command *exec.Cmd
	// isKilled is guarded by Process.mutex.
	isKilled bool
	exited   chan struct{}
}

// New returns a process that is not running.
func New(config Config) *Process {
	return &Process{config: config}
}

// Start starts the process unless it is running.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current != nil {
		return nil
	}
	logFile, err := os.OpenFile(p.config.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	command := exec.Command(p.config.Executable, p.config.Arguments...)
	command.Env, command.Stdout, command.Stderr = p.config.Environment, logFile, logFile
	command.SysProcAttr = newProcessAttributes()
	next := &execution{command: command, exited: make(chan struct{})}
	started := make(chan error)
	go p.runExecution(next, started)
	if err := <-started; err != nil {
		return errors.Join(fmt.Errorf("start %s: %w", p.config.Name, err), logFile.Close())
	}
	p.current = next
	return logFile.Close()
}

func (p *Process) runExecution(current *execution, started chan<- error) {
	// Linux sends the parent-death signal when the thread that forked exits, so that thread must outlive the child.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := current.command.Start()
	started <- err
	if err != nil {
		return
	}
	defer close(current.exited)
	// ProcessState holds the outcome.
	_ = current.command.Wait()
	state := current.command.ProcessState
	p.mutex.Lock()
	p.current = nil
	p.usage.CPUTime += state.UserTime() + state.SystemTime()
	p.usage.PeakRSSBytes = max(p.usage.PeakRSSBytes, getPeakRSSBytes(state))
	isExpected := current.isKilled || p.toleratesExits
	p.mutex.Unlock()
	if !isExpected {
		p.config.OnUnexpectedExit(fmt.Errorf("%s exited unexpectedly (%s); the end of %s:\n%s",
			p.config.Name, state, p.config.LogPath, readLogTail(p.config.LogPath)))
	}
}

// TolerateExits ends the calls of OnUnexpectedExit.
func (p *Process) TolerateExits() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.toleratesExits = true
}

// GetID returns the process ID, or 0 while the process is not running.
func (p *Process) GetID() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current == nil {
		return 0
	}
	return p.current.command.Process.Pid
}

// Kill sends SIGKILL, if the process is running, and waits for its exit.
func (p *Process) Kill() {
	p.mutex.Lock()
	current := p.current
	if current != nil {
		current.isKilled = true
		p.usage.PeakRSSBytes = max(p.usage.PeakRSSBytes, readRunningPeakRSSBytes(current.command.Process))
	}
	p.mutex.Unlock()
	if current != nil {
		// The only error for an own child is that it has exited.
		_ = current.command.Process.Kill()
		<-current.exited
	}
}

// SetPaused sends SIGSTOP or SIGCONT, if the process is running. After SIGSTOP it waits until all threads have
// stopped, so that the process's files no longer change.
func (p *Process) SetPaused(isPaused bool) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current == nil {
		return nil
	}
	if err := setPaused(p.current.command.Process, isPaused); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("pause or resume %s: %w", p.config.Name, err)
	}
	return nil
}

// GetUsage returns the usage of the starts that have exited.
func (p *Process) GetUsage() Usage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.usage
}

func readLogTail(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer func() { _ = file.Close() }()
	// The seek fails in a shorter file, which is then read from its start.
	_, _ = file.Seek(-logTailBytes, io.SeekEnd)
	content, err := io.ReadAll(file)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return strings.Join(lines[max(0, len(lines)-logTailLineCount):], "\n")
}
