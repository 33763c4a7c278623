package apiv1

// GetLabel returns "STUDIO" for a default style and "STUDIO/STYLE" for a named one. It is the key of a drawing weight.
func (m *MemberStyle) GetLabel() string {
	if m.GetStyle() == "" {
		return m.GetStudio()
	}
	return m.GetStudio() + "/" + m.GetStyle()
}

// Further values of TaskStatistics.kind: the import of the pairs that training reads, the fingerprints of the other pairs, and the
// reading of pairs for an external trainer.
const (
	TaskImport      = "import"
	TaskFingerprint = "fingerprint"
	TaskReadPairs   = "read_pairs"
)
