package network

// Knobs is temporary.
var Knobs = map[string]float32{}

// X is temporary.
func X(name string, value float32) float32 {
	if v, ok := Knobs[name]; ok {
		return v
	}
	return value
}
