package styles

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

func TestModelsTrainAtStartOrOnDemandAndSurviveARestart(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 2 {
			f.restartLibrary()
			require.True(t, f.IsReady())
			require.Equal(t, "base 1", f.getBaseText(smallModel, ""))
			require.Empty(t, f.getBaseText(largeModel, ""))
			base, err := f.WaitForBase(t.Context(), largeModel, "")
			require.NoError(t, err)
			loaded, err := base.LoadContent()
			require.NoError(t, err)
			require.Equal(t, "base 2", string(loaded.Result.GetBase()))
		}
		require.NoError(t, os.WriteFile(f.state.config.getBasePath("", smallModel, baseExtension), []byte("damaged"), 0o600))
		f.restartLibrary()
		require.Equal(t, "base 3", f.getBaseText(smallModel, ""))
	})
}

func TestInterruptedTrainingResumesUnlessPairsWereDeleted(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.blockPretraining()
		f.restartLibrary()
		require.False(t, f.IsReady())
		f.restartLibrary()
		f.renameFile("photos/000000.png", "deleted.png")
		f.advanceToNextScan()
		tasks := f.listTasks()
		require.Len(t, tasks, 3)
		require.Equal(t, "checkpoint", string(tasks[1].GetCheckpoint()))
		require.Equal(t, tasks[0].GetSeed(), tasks[1].GetSeed())
		require.Empty(t, tasks[2].GetCheckpoint())
	})
}

func TestProgressGivesTheRemainingTime(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.setPretrainHook(func(ctx context.Context, reportProgress func(*apiv1.PretrainProgress)) error {
			for step := 500; clock.Sleep(ctx, 100*time.Millisecond) == nil; step++ {
				reportProgress(&apiv1.PretrainProgress{CompletedFraction: float64(step) / 1000})
			}
			return ctx.Err()
		})
		f.restartLibrary()
		time.Sleep(10 * time.Second)
		progress := f.ListStyles()[0].Progress
		require.InDelta(t, 40, progress.Remaining.Seconds(), 1)
		require.Contains(t, progress.Describe(), "one-time training is at 60%, about 4")
	})
}

func TestAddedPairsUpdateTheBaseWhileThePreviousOneServes(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		first, unblock := f.FindBase(smallModel, ""), f.blockPretraining()
		f.writePairs(".", pairCount+5) // This also rewrites the existing files with the same content.
		f.advanceToNextScan()
		require.Same(t, first, f.FindBase(smallModel, ""))
		require.Equal(t, first.GetRevision(), f.ListStyles()[0].Revision)
		unblock()
		require.NotEqual(t, first.GetRevision(), f.ListStyles()[0].Revision)
		require.Equal(t, "base 1", string(f.listTasks()[1].GetPreviousBase()))
		require.Len(t, f.listTasks()[1].GetPreviousPairIds(), pairCount)
		require.NoError(t, f.checkSources("", first.Sources))
	})
}

func TestNothingLearnedFromADeletedPairIsUsedByItsStyleOrAChild(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writePairs("styles/anna", pairCount)
		f.restartLibrary()
		parent, child := f.FindBase(smallModel, ""), f.FindBase(smallModel, "anna")
		_, err := f.WaitForBase(t.Context(), largeModel, "")
		require.NoError(t, err)
		unblock := f.blockPretraining()
		f.renameFile("sketches/000003.png", "deleted.png")
		for _, observe := range []func(){f.advanceToNextScan, f.restartLibrary} {
			observe()
			require.Empty(t, f.getBaseText(smallModel, "")+f.getBaseText(smallModel, "anna"))
			require.ErrorIs(t, f.checkSources("", parent.Sources), ErrInvalidSources)
			require.ErrorIs(t, f.checkSources("anna", child.Sources), ErrInvalidSources)
		}
		unblock()
		require.True(t, f.IsReady())
		for _, task := range f.listTasks()[3:] {
			require.Empty(t, task.GetPreviousBase())
			require.NotEqual(t, "base 1", string(task.GetParentBase()))
		}
		require.NoFileExists(t, f.state.config.getBasePath("", largeModel, baseExtension))
		require.Equal(t, map[string][]uint64{"": {parent.GetRevision()}}, f.listRevisions("photos/000003.png"))
		require.Len(t, f.listRevisions(filepath.Join(f.directory, "photos", "000004.png"))[""], 2)
	})
}

func TestAbsentFilesPauseTrainingAndCostNoRetraining(t *testing.T) {
	t.Parallel()
	for _, isMountPointLeft := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.restartLibrary()
			sources := f.FindBase(smallModel, "").Sources
			f.renameFile("photos", "unmounted")
			if isMountPointLeft {
				require.NoError(t, os.Mkdir(filepath.Join(f.directory, "photos"), 0o700))
			}
			f.restartLibrary()
			problem, _ := f.ExplainDelay(smallModel, "")
			require.NotEmpty(t, problem)
			require.Empty(t, f.getBaseText(smallModel, ""))
			require.Error(t, f.checkSources("", sources))

			require.NoError(t, os.RemoveAll(filepath.Join(f.directory, "photos")))
			f.renameFile("unmounted", "photos")
			f.advanceToNextScan()
			require.Equal(t, "base 1", f.getBaseText(smallModel, ""))
			require.NoError(t, f.checkSources("", sources))
			require.Empty(t, f.ListStyles()[0].Problem)
		})
	}
}

func TestExternalTrainerNeverReceivesPartOfTheDataSet(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		f.renameFile("sketches/000003.png", "unmounted.png")
		_, err := f.ReadPage(t.Context(), PageRequest{Size: 16, ChannelCount: 1, Count: 2})
		require.ErrorContains(t, err, "cannot be read now")
		f.renameFile("unmounted.png", "sketches/000003.png")
		f.advanceToNextScan()
		page, err := f.ReadPage(t.Context(), PageRequest{Size: 16, ChannelCount: 1, FirstIndex: pairCount - 1, Count: 2})
		require.NoError(t, err)
		require.Equal(t, [2]int{pairCount, 1}, [2]int{page.TotalCount, page.Pairs.GetCount()})
	})
}

func TestFailedTrainingIsReportedAndRetried(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.setPretrainHook(func(context.Context, func(*apiv1.PretrainProgress)) error { return errors.New("out of memory") })
		f.restartLibrary()
		require.Contains(t, f.ListStyles()[0].Problem, "out of memory")
		f.setPretrainHook(nil)
		f.advanceToNextScan()
		require.Equal(t, "base 2", f.getBaseText(smallModel, ""))
		require.Empty(t, f.ListStyles()[0].Problem)
	})
}

func TestStyleInheritsOnlyWhileItsParentIsSharedAsWidely(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for index := range 3 {
			f.writePairs(fmt.Sprint("styles/hand-", index), pairCount+index)
		}
		f.setSharing(&apiv1.Sharing{Studios: []string{"lagos"}})
		f.restartLibrary()
		require.Len(t, f.listTasks(), 4)
		for _, task := range f.listTasks()[1:] {
			require.Equal(t, f.getBaseText(smallModel, ""), string(task.GetParentBase()))
		}
		sources := f.FindBase(smallModel, "hand-1").Sources
		f.setSharing(&apiv1.Sharing{
			Studios: []string{"lagos"}, Styles: []*apiv1.StyleSharing{{
				Style: "hand-1", Sharing: &apiv1.Sharing{Studios: []string{"milan"}},
			}},
		})
		require.ErrorIs(t, f.checkSources("hand-1", sources), ErrInvalidSources)
		require.Equal(t, "base 5", f.getBaseText(smallModel, "hand-1"))
		require.Empty(t, f.listTasks()[4].GetParentBase())
		require.Len(t, f.listTasks(), 5)
	})
}

func TestCanInherit(t *testing.T) {
	t.Parallel()
	all, two := &apiv1.Sharing{IsSharedWithAll: true}, &apiv1.Sharing{Studios: []string{"a", "b"}}
	one := &apiv1.Sharing{Studios: []string{"a"}}
	approved := &apiv1.Sharing{IsSharedWithAll: true, RequiresApproval: true}
	for index, example := range []struct {
		parent, child *apiv1.Sharing
		isExpected    bool
	}{
		{all, all, true}, {all, nil, true}, {two, one, true}, {all, approved, true}, {approved, nil, true},
		{one, two, false}, {two, all, false}, {nil, nil, false}, {nil, one, false}, {approved, one, false},
	} {
		sharing := &apiv1.Sharing{Styles: []*apiv1.StyleSharing{
			{Style: "parent", Sharing: example.parent}, {Style: "child", Sharing: example.child},
		}}
		current := &policy.Policy{Sharing: sharing}
		require.Equal(t, example.isExpected, allowsInheritance(current.GetConsent("parent"), current.GetConsent("child")), "example %d", index)
	}
}

func TestRevisionIsIntactExactlyIfItsPairsAreInTheLatest(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		// Each bit of a set is one pair.
		content, setsByRevision := &history{}, map[uint64]uint8{}
		for _, set := range rapid.SliceOf(rapid.Uint8Range(1, 31)).Draw(t, "sets") {
			var entries []pairfiles.Entry
			for id := range uint64(5) {
				if set>>id&1 != 0 {
					entries = append(entries, pairfiles.Entry{ID: id, Path: fmt.Sprint(id, rapid.Bool().Draw(t, "isRenamed"))})
				}
			}
			content = content.addRevision(entries, nil)
			setsByRevision[ComputeRevision(pairfiles.ListIDs(entries))] = set
			for revision, earlierSet := range setsByRevision {
				require.Equal(t, earlierSet&^set == 0, content.listIntactRevisions()[revision])
			}
		}
	})
}
