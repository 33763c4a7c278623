// Package policymodel holds a discrete-event model of a consortium, in its test files: the real state machine and one real
// scheduler per studio, joined by modelled links and tasks. It evaluates a scheduling policy in seconds:
//
//	go test ./internal/lab/sim/policymodel -run '^$' -bench . -benchtime 8x
package policymodel
