package decoding

// getExecutablePath returns a path that still names the running program after an upgrade has replaced or deleted its file.
func getExecutablePath() (string, error) { return "/proc/self/exe", nil }
