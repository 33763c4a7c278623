// Package clustertest is the deterministic cluster test. It runs the real protocol core, storage and state machine
// on a simulated network, clock and disk. One seed determines the workload and every fault. Safety is checked
// throughout; at the end all faults heal and the cluster must make progress.
//
//	go test ./internal/coordinator/replica/clustertest -seeds 10000
//	go test ./internal/coordinator/replica/clustertest -first-seed 42 -seeds 1 -trace -v
package clustertest
