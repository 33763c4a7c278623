package apiv1

// GetLabel returns "STUDIO" for a default style and "STUDIO/STYLE" for a named one. It is the key of a drawing weight.
func (m *MemberStyle) GetLabel() string {
	if m.GetStyle() == "" {
		return m.GetStudio()
	}
	return m.GetStudio() + "/" + m.GetStyle()
}
