// Package history records what a studio's client sends and receives, as JSON lines, for the checker in
// internal/lab/checker. Each line is a Record. Nested messages have their protobuf field names, with enums as numbers and bytes in
// base64. A payload above 8 KiB is the S2-compressed file payloads/HEX_DIGEST beside the history. A history that is empty, truncated or
// unparsable, or that lacks a line, is an error.
package history

import (
	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// FormatVersion is the version of the record format. Each KindOpen record carries it.
// Version 3 adds KindUnknownMix and KindMixList, and version 4 the fields of feature level 4.
const FormatVersion = 4

// Kind says which fields of a Record are set.
type Kind string

// The kinds of record, with their fields.
const (
	KindOpen         Kind = "open"          // FormatVersion
	KindModel        Kind = "model"         // Manifest, Payload (initial_shared), Rows (initial_row)
	KindUploadStart  Kind = "upload_start"  // Header, Payload
	KindUploadSent   Kind = "upload_sent"   // Header, Digest
	KindUploadResult Kind = "upload_result" // Header, Digest, and Refusal unless acknowledged
	KindStatus       Kind = "status"        // Status, RequestTimeNs, and Spec unless the source has recorded it
	KindVersion      Kind = "version"       // Receipt, Payload (the update), Rows, ErasedMembers
	KindCheckpoint   Kind = "checkpoint"    // Receipt, Payload (the averaged tensors), Rows, ErasedMembers, Velocity, IsMerged
	KindDelivery     Kind = "delivery"      // Version, Digest (the version's hash)
	KindUnknownMix   Kind = "unknown_mix"   // RequestTimeNs, ReceiptRetentionMs
	KindMixList      Kind = "mix_list"      // AfterMix, ListedMixes, RequestTimeNs, ReceiptRetentionMs
	KindDeposit      Kind = "deposit"       // MemberIndex, Digest, RequestTimeNs
	KindCommit       Kind = "commit"        // PreviousSharing, Sharing, WithdrawnStyles, RequestTimeNs; a grant has Digest and ListedMixes
	KindEnd          Kind = "end"           // RecordCount, if Merge wrote it
)

// Envelope is the part of a record that does not depend on its kind.
type Envelope struct {
	Kind   Kind   `json:"kind"`
	Studio string `json:"studio,omitempty"`
	// Source identifies one Recorder, and so one run of one process.
	Source string `json:"source,omitempty"`
	// Sequence counts the source's records from 1, so that a missing line is detected.
	Sequence uint64 `json:"sequence,omitempty"`
	// TimeNs is the Unix time: before the first byte for KindUploadStart, and after the event for every other kind.
	TimeNs        int64  `json:"time_ns,omitempty"`
	Mix           uint64 `json:"mix,omitempty"`
	FormatVersion int    `json:"format_version,omitempty"`
	// RecordCount is the number of lines before this one.
	RecordCount int `json:"record_count,omitempty"`
}

// Record is one line of a history.
type Record struct {
	Envelope
	Header        *apiv1.DeltaHeader `json:"header,omitempty"`
	Refusal       *apiv1.Refusal     `json:"refusal,omitempty"`
	Version       uint32             `json:"version,omitempty"`
	Digest        []byte             `json:"digest,omitempty"`
	RequestTimeNs int64              `json:"request_time_ns,omitempty"`
	Status        *apiv1.MixStatus   `json:"status,omitempty"`
	Spec          *apiv1.MixSpec     `json:"spec,omitempty"`
	Manifest      *apiv1.Manifest    `json:"manifest,omitempty"`
	Receipt       *apiv1.Receipt     `json:"receipt,omitempty"`
	Payload       *Payload           `json:"payload,omitempty"`
	Rows          []Row              `json:"rows,omitempty"`
	Velocity      *Payload           `json:"velocity,omitempty"`
	// ErasedMembers are the members whose rows the coordinator reported as deleted by their removal.
	ErasedMembers []uint32 `json:"erased_members,omitempty"`
	// IsMerged is set if a checkpoint's Payload is a merged update.
	IsMerged bool `json:"is_merged,omitempty"`
	// ReceiptRetentionMs is the shortest receipt retention that the cluster has had, or 0 if the node did not report it.
	ReceiptRetentionMs uint64 `json:"receipt_retention_ms,omitempty"`
	// ListedMixes are the first of the studio's mixes above AfterMix, in ascending order. It is empty if there is none.
	// In a KindCommit, they are those to which the deposit with Digest is granted.
	ListedMixes []uint64 `json:"listed_mixes,omitempty"`
	AfterMix    uint64   `json:"after_mix,omitempty"`
	MemberIndex uint32   `json:"member_index,omitempty"`

	PreviousSharing *apiv1.Sharing `json:"previous_sharing,omitempty"`
	Sharing         *apiv1.Sharing `json:"sharing,omitempty"`
	WithdrawnStyles []string       `json:"withdrawn_styles,omitempty"`
}

// Row is the payload of one member's per-member tensors.
type Row struct {
	MemberIndex uint32   `json:"member_index"`
	Payload     *Payload `json:"payload"`
}
