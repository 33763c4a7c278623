// Package state is the coordinator's replicated state machine: studios, models, mixes, rounds and versions.
//
// It is pure and deterministic. It reads no clock, uses no floating point, and holds only the metadata of live mixes in
// memory; payloads and ended mixes are in the injected store. The outcome of a command sequence does not depend on how
// the sequence is split into batches, nor on whether the machine was reloaded in between.
//
// The invariants behind the promises:
//
//   - A member has one slot per round, which the first valid delta fills (upload.go).
//   - A round closes in one command: it commits with a quorum, or it is refused and its deltas are deleted (round.go).
//   - Round numbers and versions of a mix only increase, and a mix number is never assigned twice.
//   - A refused command changes nothing but the epoch of its client (epoch.go).
//
// A log entry has the same effect in every release. A new rule therefore applies only from a replicated feature level
// (level.go), and the arithmetic of a mix is that of the level at which it was created.
package state
