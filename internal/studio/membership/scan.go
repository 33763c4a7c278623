package membership

import (
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset/resemblance"
	pb "github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
)

// Scan is the input of Decide.
type Scan struct {
	Styles  []Style
	Sharing *apiv1.Sharing
	// OnlineOnlyStyles names the styles whose offline use is forbidden.
	OnlineOnlyStyles []string
	Time             time.Time
	// UnreadablePaths is the set of the files and directories of photos that could not be listed, as results of dataset.FoldName. Their pairs are not deleted.
	UnreadablePaths map[string]bool
	Command         Command
	// IsPartial is set if the files that await a long hashing count as unreadable.
	IsPartial bool
}

// Style holds the pairs whose paths propose one style.
type Style struct {
	Name  string
	Pairs []Pair
	// IsDefinition is set unless the style is a directory. Lines is empty for a definition that cannot be stored.
	IsDefinition bool
	Lines        []string
	// IsConflict marks the pseudo-style of the pairs that two definitions list.
	IsConflict bool
	// HasUnmatchedLine is set if one of the definition's lines matches no pair.
	HasUnmatchedLine bool
	// UnmatchedInnerStyles names the definitions that list a directory inside this style which has no pair.
	UnmatchedInnerStyles []string
	// UnreadableDirectory is one of the style's directories that could not be listed, or "".
	UnreadableDirectory string
	// SamplePairCount, unless it is 0, is the number of decoded pairs with which the first ones enter, even if others are pending.
	SamplePairCount int
}

// Pair is a photo and a sketch.
type Pair struct {
	// Path is that of the photo. It is valid UTF-8.
	Path string
	// ContentID is a hash of all bytes of the two files. It is 0 if one is unreadable.
	ContentID uint64
	// FormerIDs are those under which the log may know the pair: a hash of the files' middles, which earlier releases stored, and
	// the content ID under another declaration of the sides.
	FormerIDs [2]uint64
	// Each digest holds the bytes of the SHA-256 of an image's pixels. It is empty until that file is decoded.
	SketchDigest, PhotoDigest string
	// Signature is nil unless the sketch is decoded and large enough.
	Signature *resemblance.Signature
	// Candidates has, for a pair whose sides are not declared, one Pair without IDs for each image that may be the sketch.
	Candidates []Pair
	// IsPending is set until the pair's decoding has ended. IsUnreadable is set if the file system has failed.
	IsPending, IsUnreadable bool
}

func (p *Pair) isDecoded() bool { return p.SketchDigest != "" && p.PhotoDigest != "" }

// Command is what the owner has changed since the previous scan. The zero value is none.
type Command struct {
	// AddedStyle is the name of a new definition, and TakenLines holds the lines that it took, by the name of their definition.
	AddedStyle string
	TakenLines map[string][]string
	// MinGeneration is a lower bound of the generation of AddedStyle.
	MinGeneration uint32
	// HeldPaths holds the name of a private style by each photo of AddedStyle that it listed and the owner did not name.
	HeldPaths map[string]string
	// RemovedStyle is the name of a definition whose pairs return to their previous styles.
	RemovedStyle string
	// ReleasedPaths is the set of the photos whose hold or delay ends.
	ReleasedPaths map[string]bool
}

// Outcome says whether a style may use a pair.
type Outcome uint8

// The outcomes of a scan.
const (
	// Waiting ends without a command.
	Waiting Outcome = iota
	Held
	// Admitted pairs are assigned once Decision.Widening is committed.
	Admitted
	Assigned
)

// Verdict is the result for one pair.
type Verdict struct {
	Outcome Outcome
	// The next fields explain Waiting and Held. For a new assignment, they name a more widely shared style that keeps a copy.
	Reason                    pb.Reason
	OtherStyleID, RelatedPath string
	// IsNew is set unless the previous scan had the same result. IsCommanded is set for an admission that Scan.Command has caused.
	IsNew, IsCommanded bool
	// IsDeferred is set for a Waiting pair that does not count as an addition, however late it is decoded.
	IsDeferred bool
}

// Decision is the result of Decide.
type Decision struct {
	// Restriction applies first, together with the withdrawal of WithdrawnStyles. It is nil if it would be empty.
	Restriction *pb.Change
	// Widenings is by style name. Any of them may fail.
	Widenings map[string]*pb.Change
	// LostContentIDs holds, by the name of a shared style, the content IDs of the pairs that it has lost.
	LostContentIDs map[string][]uint64
	// WithdrawnStyles lists the names whose style has ended, so that no later style inherits its sharing.
	WithdrawnStyles []string
	// HasRestrictedSketch is set if a sketch, present or deleted, is held or not shared with all. Deferred pairs then need their verdicts
	// soon, because a style that becomes private takes the pairs that wait.
	HasRestrictedSketch bool
	// Verdicts holds, by style name, one for each of Style.Pairs.
	Verdicts map[string][]Verdict
}
