// Package hugepages backs the Go heap with transparent huge pages, which most Linux hosts give only on request. Thousands
// of connections and mixes otherwise miss the TLB on most accesses. See journal/coordinator-throughput.md.
package hugepages
