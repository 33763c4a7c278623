package decoding

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"
)

// decoderIdleTimeout keeps a process for the next file, because compiling a module costs as much as decoding a photo.
const decoderIdleTimeout = 10 * time.Second

// decoderEnvironment gives a decoder process one thread, so that it keeps to its compute slot. A module's memory is copied whenever it grows,
// and a concurrent collection cannot finish while the module runs. So the allocation of each copy collects the earlier ones, and the
// memory limit returns their pages.
var decoderEnvironment = []string{decoderVariable + "=1", "GOMAXPROCS=1", "GODEBUG=gcstoptheworld=2", "GOMEMLIMIT=128MiB"}

// decoderPool holds idle decoder processes.
type decoderPool struct {
	mutex     sync.Mutex
	processes []*decoderProcess
}

var idleDecoders decoderPool

type decoderProcess struct {
	command   *exec.Cmd
	requests  *gob.Encoder
	responses *gob.Decoder
	idleTimer *time.Timer
}

func startDecoderProcess() (*decoderProcess, error) {
	executable, err := getExecutablePath()
	if err != nil {
		return nil, err
	}
	command := exec.Command(executable) //nolint:noctx // The process outlives the request that starts it.
	command.Args[0] = os.Args[0]
	command.Env = slices.Concat(os.Environ(), decoderEnvironment)
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	return &decoderProcess{command: command, requests: gob.NewEncoder(input), responses: gob.NewDecoder(output)}, command.Start()
}

// stopProcess returns how the process ended.
func (p *decoderProcess) stopProcess() error {
	_ = p.command.Process.Kill() // It may have ended.
	return p.command.Wait()
}

// sendRequest uses an idle process, and a new one if there is none or that one has ended.
func (d *decoderPool) sendRequest(ctx context.Context, request decodeRequest) (response decodeResponse, err error) {
	if process := d.takeProcess(); process != nil {
		if response, err = d.callProcess(ctx, process, request); err == nil || ctx.Err() != nil {
			return response, err
		}
	}
	process, err := startDecoderProcess()
	if err != nil {
		return response, err
	}
	return d.callProcess(ctx, process, request)
}

// callProcess adds process to the pool if it answers, and otherwise stops it.
func (d *decoderPool) callProcess(ctx context.Context, process *decoderProcess, request decodeRequest) (decodeResponse, error) {
	var response decodeResponse
	cancelKill := context.AfterFunc(ctx, func() { _ = process.command.Process.Kill() })
	err := process.requests.Encode(request)
	if err == nil {
		err = process.responses.Decode(&response)
	}
	if !cancelKill() || err != nil {
		return response, cmp.Or(process.stopProcess(), err, ctx.Err())
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.processes = append(d.processes, process)
	process.idleTimer = time.AfterFunc(decoderIdleTimeout, func() {
		if d.removeProcess(process) {
			_ = process.stopProcess()
		}
	})
	return response, nil
}

// takeProcess removes and returns the process that was used last, or nil.
func (d *decoderPool) takeProcess() *decoderProcess {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.processes) == 0 {
		return nil
	}
	process := d.processes[len(d.processes)-1]
	d.processes = d.processes[:len(d.processes)-1]
	process.idleTimer.Stop()
	return process
}

// removeProcess reports whether process was idle.
func (d *decoderPool) removeProcess(process *decoderProcess) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	index := slices.Index(d.processes, process)
	if index >= 0 {
		d.processes = slices.Delete(d.processes, index, index+1)
	}
	return index >= 0
}
