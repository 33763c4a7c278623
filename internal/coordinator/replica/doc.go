// Package replica replicates an opaque state machine over 1, 3 or 5 nodes with Raft.
//
// A Node drives the I/O-free core of package protocol with goroutines, a ticker, the disk of package storage and the
// network of package transport. Any node accepts commands and reads, and the leader only orders them. The guarantees of Propose,
// WaitLinearizable and WriteBackup hold under any number of crashes, pauses and partitions, as long as at most a minority of the
// nodes has lost data and not yet caught up.
//
// # Restarts
//
// A restarted node assumes that its disk is an old copy (protocol/recovery.go). It collects the term and the end of the log from every
// peer that is not suspended, and then votes only above both. It serves once it has applied an entry that it proposed in this run, and
// has compared its state hash with a peer's. The leader suspends a member after 24 s of silence, or after 4 s if its port refuses
// connections (protocol/suspension.go). A node with an empty or corrupt disk rejoins as a learner under a new Raft ID (protocol/join.go).
//
// # Seals, pins and witnesses
//
// A generation is the epoch of the latest administrator's recovery, and then the number of promotions to voter since. A restore
// outranks all generations, because it revokes the nodes that signed them.
//
//   - Seal: a recovery picks an epoch above all that it sees. Each survivor, and then the administrator's home, stores it, and takes
//     no part in an earlier one (protocol/seal.go).
//   - Start: the most current log commits, in one write, a membership in which only the survivors have a Raft ID.
//   - Warn: if the missing voters may have been a quorum, the recovery warns, and fails the unfinished mixes (protocol/plan.go).
//   - Pin: a node signs its generation in each TLS handshake. Clients store the highest, refuse lower ones, and present it to the
//     nodes, which seal themselves if they lack it (package pki).
//   - Witness: beside a silent suspended or retired member, a restarted node also needs a verified active voter, or a quorum of
//     studios that present no higher pin (protocol/witness.go).
//   - Detect: each session names the versions that its agent holds, and the node answers which of them it lacks (package server).
//
// The witnesses are two sets, and a quorum is a majority of each. A step drops the older set and adds the present studios. The leader
// takes it only once every member has stored the previous step, so any two members' quorums intersect. A standby is no witness, and a
// restored home abstains until a serving cluster has recorded it. A disk image of a whole home can testify with an old pin.
//
// # Storage
//
// A failed write or an unknown format ends Run, and the data stays. After a wrong checksum or a missing file, the node sets its data
// aside and rejoins, unless it is the only member. Old log segments can hold the only copy of an open round's deltas, so only the node may
// delete one.
package replica
