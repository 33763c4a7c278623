package compute

// ListWorkerPortAddresses returns the HOST:PORT at which other machines may reach the worker port, if there is one.
func (e *Engine) ListWorkerPortAddresses() []string {
	if e.workerListener == nil {
		return nil
	}
	return e.workerListener.ListAddresses()
}
