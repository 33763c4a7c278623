package consortium

// TolerateExits keeps later exits of the member's process from failing the consortium.
func (m *Member) TolerateExits() { m.process.TolerateExits() }

// GetProcessID returns the ID of the member's process, or 0 while it is not running.
func (m *Member) GetProcessID() int { return m.process.GetID() }

// Restart starts the member's process after it has exited.
func (m *Member) Restart() error {
	if m.agent != nil {
		if err := m.agent.recordExit(); err != nil {
			return err
		}
	}
	return m.process.Start()
}
