package membership

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	pb "github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
)

const (
	publicPath, secretPath = "photos/main/public.png", "styles/anna/photos/secret.png"
	clientPath             = "photos/client/client.png"
	targetPath             = "photos/main/target.png"
	privateTargetPath      = "styles/anna/photos/target.png"
)

// startStudio returns a scanned studio with the private directory anna and the private definition client.
func startStudio() *studio {
	s := newStudio(publicPath, "photos/main/other.png", secretPath, "styles/anna/photos/kept.png", clientPath)
	s.definitions["client"] = []string{"photos/client"}
	s.runScan()
	return s
}

// requireVerdict takes "used", or an outcome and a reason such as "held OTHER_STYLE". It also requires that the verdict is stable.
func (s *studio) requireVerdict(t *testing.T, photoPath, expected string) {
	t.Helper()
	for range 2 {
		s.runScan()
		verdict, isFound := s.verdicts[photoPath]
		require.True(t, isFound, photoPath)
		actual := "used"
		if !s.isUsed(photoPath) {
			actual = []string{Waiting: "waiting ", Held: "held ", Admitted: "uncommitted "}[verdict.Outcome] + verdict.Reason.String()[len("REASON_"):]
		}
		require.Equal(t, expected, actual, photoPath)
	}
	require.Nil(t, s.decision.Restriction)
}

func TestScanTable(t *testing.T) {
	for name, test := range map[string]struct {
		changeFiles         func(*studio)
		photoPath, expected string
	}{
		"moved within its style":   {func(s *studio) { s.movePairs("photos/main", "photos/2026") }, "photos/2026/public.png", "used"},
		"moved to a private style": {func(s *studio) { s.movePairs(publicPath, privateTargetPath) }, privateTargetPath, "used"},
		"moved to an equally shared style": {func(s *studio) {
			s.sharing["anna"] = sharedWithAll
			s.movePairs(secretPath, targetPath)
		}, targetPath, "used"},
		"moved to a style with another recipient": {func(s *studio) {
			s.sharing["anna"] = &apiv1.Sharing{Studios: []string{"milan"}}
			s.movePairs(secretPath, targetPath)
		}, targetPath, "held OTHER_STYLE"},
		"moved to a style without approval": {func(s *studio) {
			s.sharing["anna"] = &apiv1.Sharing{IsSharedWithAll: true, RequiresApproval: true}
			s.movePairs(secretPath, targetPath)
		}, targetPath, "held OTHER_STYLE"},
		"copied with new metadata":  {func(s *studio) { s.copyPairs(secretPath, targetPath, changeMetadata) }, targetPath, "held OTHER_STYLE"},
		"copied with another photo": {func(s *studio) { s.copyPairs(secretPath, targetPath, replacePhoto) }, targetPath, "held OTHER_STYLE"},
		"moved to a private style and back": {func(s *studio) {
			s.movePairs(publicPath, privateTargetPath)
			s.runScan()
			s.movePairs(privateTargetPath, publicPath)
		}, publicPath, "held OTHER_STYLE"},
		"deleted and restored": {func(s *studio) {
			pair := s.files[publicPath]
			s.deletePairs(publicPath)
			s.runScan()
			s.files[targetPath] = pair
		}, targetPath, "used"},
		"deleted and found in another shared style": {func(s *studio) {
			pair := s.files[secretPath]
			s.sharing["anna"] = sharedWithAll
			s.deletePairs(secretPath)
			s.runScan()
			s.files[targetPath] = pair
		}, targetPath, "held OTHER_STYLE"},
		"photo of a private pair":       {func(s *studio) { s.copyPairs(secretPath, targetPath, redrawSketch) }, targetPath, "held SAME_PHOTO"},
		"edit of a private sketch":      {func(s *studio) { s.movePairs(secretPath, targetPath, editSketch, replacePhoto) }, targetPath, "held RESEMBLANCE"},
		"private edit at a shared path": {func(s *studio) { s.copyPairs(secretPath, publicPath, editSketch, replacePhoto) }, publicPath, "held RESEMBLANCE"},
		"redrawn at its path": {func(s *studio) {
			s.state.holdsAdditions = true
			s.movePairs(publicPath, "photos/main/public.JPG", redrawSketch, replacePhoto)
		}, "photos/main/public.JPG", "used"},
		"redrawn while held": {func(s *studio) {
			s.movePairs(secretPath, targetPath)
			s.runScan()
			s.movePairs(targetPath, targetPath, redrawSketch, replacePhoto)
		}, targetPath, "held OTHER_STYLE"},
		"private photo beside a copy of a shared sketch": {func(s *studio) {
			s.copyPairs(publicPath, targetPath, s.takePhoto(secretPath))
		}, targetPath, "held SAME_PHOTO"},
		"original of such a copy": {func(s *studio) { s.copyPairs(publicPath, targetPath, s.takePhoto(secretPath)) }, publicPath, "used"},
		"private photo in a shared pair": {func(s *studio) {
			s.movePairs(publicPath, publicPath, s.takePhoto(secretPath))
		}, publicPath, "held SAME_PHOTO"},
		"private photo beside the copy of a new sketch": {func(s *studio) {
			s.addPairs("photos/main/new.png")
			s.copyPairs("photos/main/new.png", targetPath, s.takePhoto(secretPath))
		}, targetPath, "held SAME_PHOTO"},
		"private photo beside a sketch of an equally shared style": {func(s *studio) {
			s.sharing["anna"] = sharedWithAll
			s.copyPairs(secretPath, targetPath, s.takePhoto(clientPath))
		}, targetPath, "held SAME_PHOTO"},
		"photo of a private copy of a shared sketch": {func(s *studio) {
			s.copyPairs(publicPath, privateTargetPath, replacePhoto)
			s.runScan()
			s.copyPairs(privateTargetPath, targetPath)
		}, targetPath, "held SAME_PHOTO"},
		"new photo in a shared pair": {func(s *studio) { s.movePairs(publicPath, publicPath, replacePhoto) }, publicPath, "used"},
		"new photo while offline": {func(s *studio) {
			s.isOffline = true
			s.copyPairs(publicPath, targetPath, replacePhoto)
		}, targetPath, "uncommitted UNSPECIFIED"},
		"original of a copy with a new photo while offline": {func(s *studio) {
			s.isOffline = true
			s.copyPairs(publicPath, targetPath, replacePhoto)
		}, publicPath, "used"},
		"new drawing in a new directory": {func(s *studio) {
			s.sharing["client"] = sharedWithAll
			s.addPairs("photos/2027/a.png")
		}, "photos/2027/a.png", "used"},
		"name of a missing private pair": {func(s *studio) {
			s.movePairs(secretPath, "photos/main/secret.jpg", redrawSketch, replacePhoto)
		}, "photos/main/secret.jpg", "held SAME_FILE_NAME"},
		"name of a present private pair": {func(s *studio) { s.addPairs("photos/main/secret.png") }, "photos/main/secret.png", "used"},
		"name of a pair that was deleted long ago": {func(s *studio) {
			s.deletePairs(secretPath)
			s.runScan()
			s.now = s.now.Add(fileNameRetention)
			s.addPairs("photos/main/secret.png")
		}, "photos/main/secret.png", "used"},
		"new drawing": {func(s *studio) { s.addPairs(targetPath) }, targetPath, "used"},
		"new drawing under the policy": {func(s *studio) {
			s.state.holdsAdditions = true
			s.addPairs(targetPath)
		}, targetPath, "held POLICY"},
		"new drawing while offline": {func(s *studio) {
			s.isOffline = true
			s.addPairs(targetPath)
		}, targetPath, "uncommitted UNSPECIFIED"},
		"new private drawing while offline and paused": {func(s *studio) {
			s.isOffline, s.isPaused = true, true
			s.addPairs(privateTargetPath)
		}, privateTargetPath, "used"},
		"private during a pause only": {func(s *studio) {
			s.isPaused = true
			s.addPairs(privateTargetPath)
			s.runScan()
			s.movePairs(privateTargetPath, "photos/main/renamed.png")
			s.isPaused = false
		}, "photos/main/renamed.png", "held OTHER_STYLE"},
		"new drawing beside an undecoded private one": {func(s *studio) {
			s.addPairs(targetPath, "styles/anna/photos/new.png")
			s.isDecoded[s.files[targetPath]], s.isPaused = true, true
		}, targetPath, "waiting UNDECODED_STYLE"},
		"new drawing beside an unmatched line": {func(s *studio) {
			s.deletePairs(clientPath)
			s.addPairs(targetPath)
		}, targetPath, "waiting UNMATCHED_LINE"},
		"renamed definition in a private style": {func(s *studio) {
			delete(s.sharing, "")
			s.movePairs("photos/client", "photos/renamed")
		}, "photos/renamed/client.png", "held OTHER_STYLE"},
		"new drawing in a renamed private directory": {func(s *studio) {
			s.movePairs("photos/client", "photos/renamed")
			s.addPairs("photos/client/next.png", "photos/renamed/new.png")
		}, "photos/renamed/new.png", "held HELD_DIRECTORY"},
		"corrected line of a shared definition": {func(s *studio) {
			s.sharing = map[string]*apiv1.Sharing{"client": sharedWithAll}
			s.movePairs("photos/client", "photos/renamed")
			s.runScan()
			s.definitions["client"] = []string{"photos/renamed"}
		}, "photos/renamed/client.png", "used"},
		"removed style": {func(s *studio) {
			s.addStyle("flats", "photos/main")
			s.deletePairs(clientPath)
			s.removeStyle("flats")
		}, publicPath, "used"},
		"drawing that was added to a removed style": {func(s *studio) { s.removeStyle("client") }, clientPath, "used"},
		"removed after wider sharing": {func(s *studio) {
			delete(s.sharing, "")
			s.addStyle("flats", "photos/main")
			s.sharing[""] = sharedWithAll
			s.removeStyle("flats")
		}, publicPath, "held OTHER_STYLE"},
		"private pair in a removed style": {func(s *studio) {
			s.movePairs(secretPath, "photos/client/moved.png")
			s.removeStyle("client")
		}, "photos/client/moved.png", "held OTHER_STYLE"},
	} {
		t.Run(name, func(t *testing.T) {
			s := startStudio()
			test.changeFiles(s)
			s.requireVerdict(t, test.photoPath, test.expected)
		})
	}
}

func TestOnlyAReleaseEndsAHold(t *testing.T) {
	s := startStudio()
	s.copyPairs(secretPath, targetPath)
	s.requireVerdict(t, targetPath, "held OTHER_STYLE")
	s.sharing["anna"] = sharedWithAll
	s.requireVerdict(t, targetPath, "held OTHER_STYLE")
	delete(s.sharing, "anna")
	s.isOffline = true
	s.releasePair(targetPath)
	s.isOffline = false
	s.requireVerdict(t, targetPath, "held OTHER_STYLE")
	s.releasePair(targetPath)
	s.movePairs(targetPath, targetPath, changeMetadata)
	s.requireVerdict(t, targetPath, "used")
}

func TestHeldPhotoIsReportedOnceAndCanBeReleased(t *testing.T) {
	s := startStudio()
	s.movePairs(publicPath, publicPath, s.takePhoto(secretPath))
	s.runScan()
	require.True(t, s.verdicts[publicPath].IsNew)
	require.Equal(t, []string{""}, slices.Collect(maps.Keys(s.decision.LostContentIDs)))
	s.sharing["anna"] = sharedWithAll
	s.requireVerdict(t, publicPath, "held SAME_PHOTO")
	require.False(t, s.verdicts[publicPath].IsNew)
	for _, s.sharing[""] = range []*apiv1.Sharing{nil, sharedWithAll} {
		s.requireVerdict(t, publicPath, "held SAME_PHOTO")
	}
	delete(s.sharing, "anna")
	s.releasePair(publicPath)
	s.requireVerdict(t, publicPath, "used")
}

func TestDigestCoversThePhotos(t *testing.T) {
	s := startStudio()
	digest := s.state.ComputeDigest("")
	s.movePairs("photos/main", "photos/renamed", changeMetadata)
	s.runScan()
	require.Equal(t, digest, s.state.ComputeDigest(""))
	s.movePairs("photos/renamed", "photos/renamed", replacePhoto)
	s.runScan()
	require.NotEqual(t, digest, s.state.ComputeDigest(""))
}

func TestNewDirectoryWaitsBesideAPrivateDefinition(t *testing.T) {
	s := startStudio()
	s.addPairs("photos/first/a.png", "photos/second/b.png", "photos/third/c.png")
	s.requireVerdict(t, "photos/first/a.png", "waiting NEW_DIRECTORY")
	s.releasePair("photos/second/b.png")
	s.requireVerdict(t, "photos/second/b.png", "used")
	s.movePairs("photos/third", "styles/anna/photos/third")
	s.requireVerdict(t, "photos/first/a.png", "waiting NEW_DIRECTORY")
	s.now = s.now.Add(NewDirectoryDelay)
	s.movePairs("styles/anna/photos/third", "photos/third")
	s.requireVerdict(t, "photos/first/a.png", "used")
	s.requireVerdict(t, "photos/third/c.png", "held OTHER_STYLE")
}

func TestEarlyReleaseSkipsNoComparison(t *testing.T) {
	s := startStudio()
	s.isPaused = true
	s.copyPairs(secretPath, targetPath, changeMetadata)
	s.releasePair(targetPath)
	s.isPaused = false
	s.requireVerdict(t, targetPath, "held OTHER_STYLE")
}

func TestFirstScanHoldsCopiesButNotCommonPhotos(t *testing.T) {
	s := newStudio(secretPath)
	s.copyPairs(secretPath, targetPath, changeMetadata)
	s.copyPairs(secretPath, publicPath, redrawSketch)
	s.requireVerdict(t, targetPath, "held OTHER_STYLE")
	s.requireVerdict(t, publicPath, "used")
}

func TestCopyIntoAPrivateStyleWithdrawsNothing(t *testing.T) {
	s := startStudio()
	s.copyPairs(publicPath, privateTargetPath)
	s.runScan()
	require.Empty(t, s.decision.LostContentIDs)
	require.Equal(t, Verdict{Outcome: Assigned, Reason: pb.Reason_REASON_OTHER_STYLE, OtherStyleID: "#0", IsNew: true}, s.verdicts[privateTargetPath])
	s.deletePairs(publicPath)
	s.runScan()
	require.Equal(t, []string{""}, slices.Collect(maps.Keys(s.decision.LostContentIDs)))
}

func TestUnreadablePairsAreNotDeleted(t *testing.T) {
	s := startStudio()
	s.runScan(func(scan *Scan) { scan.Styles[0].Pairs[1] = Pair{Path: publicPath, IsUnreadable: true} })
	require.Nil(t, s.decision.Restriction)
	s.deletePairs("photos/main")
	s.runScan(func(scan *Scan) { scan.UnreadablePaths = map[string]bool{"photos/main": true} })
	require.Nil(t, s.decision.Restriction)
}

func TestAdmissionWaitsForAnUnreadablePrivateDirectory(t *testing.T) {
	s := startStudio()
	s.addPairs(targetPath)
	s.runScan(func(scan *Scan) { scan.Styles[1].UnreadableDirectory = "styles/anna/photos/2026" })
	require.Equal(t, pb.Reason_REASON_UNREADABLE_STYLE, s.verdicts[targetPath].Reason)
	s.requireVerdict(t, targetPath, "used")
}

func TestStyleWithNoEarlierPairIsNewAndPrivate(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		s := startStudio()
		s.sharing["anna"] = sharedWithAll
		s.movePairs("styles/anna", "styles/renamed")
		s.runScan()
		if s.isPaused = true; isReplaced {
			s.addPairs(secretPath)
		} else {
			s.movePairs("styles/renamed", "styles/anna", changeMetadata)
		}
		s.requireVerdict(t, secretPath, "waiting NOT_DECODED")
		s.isPaused = false
		s.requireVerdict(t, secretPath, "used")
		require.Equal(t, !isReplaced, s.isShared("anna"))
	}
}

// BenchmarkDecide has 20,000 pairs in 15 styles. Half of them are in the shared one, which needs the most comparisons.
func BenchmarkDecide(b *testing.B) {
	s := newStudio()
	for index := range 10_000 {
		s.addPairs(fmt.Sprintf("photos/%d.png", index), fmt.Sprintf("styles/s%d/photos/%d.png", index%14, index))
	}
	for _, name := range []string{"first", "unchanged", "addition"} {
		if name == "addition" {
			s.addPairs("photos/new.png")
		}
		scan := s.buildScan()
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				Decide(s.state, scan)
			}
		})
		s.runScan()
	}
}

// A migration without a stored membership assigns each pair by the hash of its files.
func TestDecodingMigratedPairsWithdrawsAndAdmitsNothing(t *testing.T) {
	s := newStudio(publicPath)
	s.copyPairs(publicPath, targetPath, replacePhoto)
	migrated := &pb.Change{Styles: []*pb.Style{{}}}
	s.isPaused = true
	for _, pair := range s.buildScan().Styles[0].Pairs {
		id, photoPath := pair.ContentID, pair.Path
		migrated.Assignments = append(migrated.Assignments, &pb.Assignment{
			Sketch: EncodeContentID(id), StyleId: "#0", Status: statusAssigned, Locations: []*pb.Location{{PhotoPath: photoPath, ContentId: id}},
		})
	}
	builder := NewBuilder(nil)
	builder.Apply(migrated, true, s.isShared)
	s.state, s.isOffline = builder.Build(), true
	for _, s.isPaused = range []bool{true, false} {
		s.runScan()
		require.Empty(t, s.decision.LostContentIDs)
		require.Empty(t, s.decision.Widenings)
	}
	s.requireVerdict(t, publicPath, "used")
	s.requireVerdict(t, targetPath, "used")
}
