package records

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"
	"pgregory.net/rapid"
)

var (
	texts    = NewTable[string]("texts")
	accounts = NewTable[string]("accounts").WithFinalDeletion()
	counters = NewTable[uint64]("counters").WithVersion(func(count uint64) uint64 { return count })
)

func openStore(t testing.TB, home string) *Store {
	t.Helper()
	store, err := Open(home, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func commitBatch(t require.TestingT, store *Store, fill func(*Batch)) {
	require.NoError(t, store.Update(func(batch *Batch) error {
		fill(batch)
		return nil
	}))
}

func listValues[T any](t require.TestingT, table Table[T], reader Reader) map[string]T {
	values, err := table.List(reader)
	require.NoError(t, err)
	return values
}

// createHome returns a home with two batches, and the content of its files after each.
func createHome(t *testing.T) (home string, contents [2][]byte) {
	t.Helper()
	home = t.TempDir()
	store := openStore(t, home)
	for i, text := range []string{"first", "second"} {
		commitBatch(t, store, func(batch *Batch) {
			texts.Put(batch, "a", text)
			texts.Put(batch, "b", text)
		})
		content, err := os.ReadFile(ListPaths(home)[0])
		require.NoError(t, err)
		contents[i] = bytes.TrimRight(content, "\x00")
	}
	require.NoError(t, store.Close())
	return home, contents
}

func requireTexts(t *testing.T, home, expected string) {
	t.Helper()
	store := openStore(t, home)
	require.Equal(t, map[string]string{"a": expected, "b": expected}, listValues(t, texts, store))
	require.NoError(t, store.Close())
}

func TestEitherFileRepairsTheOther(t *testing.T) {
	t.Parallel()
	home, contents := createHome(t)
	faults := []func(path string) error{
		func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
		func(path string) error { return os.WriteFile(path, contents[0], 0o600) },
	}
	for offset := 0; offset < len(contents[1]); offset += 13 {
		damaged := bytes.Clone(contents[1])
		damaged[offset] ^= 1
		faults = append(faults, func(path string) error { return os.WriteFile(path, damaged, 0o600) })
	}
	for _, injectFault := range faults {
		for _, path := range ListPaths(home) {
			require.NoError(t, injectFault(path))
			requireTexts(t, home, "second")
		}
	}
}

func TestInterruptedBatchIsAtomic(t *testing.T) {
	t.Parallel()
	home, contents := createHome(t)
	for size := len(contents[1]) - 1; size >= len(contents[0]); size -= 11 {
		for _, path := range ListPaths(home) {
			require.NoError(t, os.WriteFile(path, contents[1][:size], 0o600))
		}
		requireTexts(t, home, "first")
	}
}

func TestFailedUpdateWritesNothing(t *testing.T) {
	t.Parallel()
	store, cause := NewInMemory(), errors.New("refused")
	require.ErrorIs(t, store.Update(func(batch *Batch) error {
		texts.Put(batch, "a", "first")
		require.Len(t, listValues(t, texts, batch), 1)
		batch.OnCommit(func() { t.Error("OnCommit ran for a failed batch") })
		return cause
	}), cause)
	require.ErrorContains(t, store.Update(func(batch *Batch) error {
		texts.Put(batch, "\xff", "first")
		return nil
	}), "UTF-8")
	require.Empty(t, store.ListRecords())
}

func TestNewerFormatIsRefusedUnchanged(t *testing.T) {
	t.Parallel()
	home, _ := createHome(t)
	newer, err := encodeLines(line{FormatVersion: FormatVersion + 1})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(ListPaths(home)[1], newer, 0o600))
	_, err = Open(home, slog.New(slog.DiscardHandler))
	require.ErrorContains(t, err, "install a newer sketchmix")
	content, err := os.ReadFile(ListPaths(home)[1])
	require.NoError(t, err)
	require.Equal(t, newer, content)
}

func TestOnlyASuspensionMakesAFileUnreadableForThePreviousRelease(t *testing.T) {
	t.Parallel()
	home, _ := createHome(t)
	store, err := Open(home, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer store.Close()
	for _, table := range []string{"texts", "access-suspensions"} {
		require.NoError(t, store.Update(func(batch *Batch) error {
			NewTable[string](table).Put(batch, "key", "value")
			return nil
		}))
		appended, err := os.ReadFile(ListPaths(home)[0])
		require.NoError(t, err)
		compacted, err := EncodeFile(store.ListRecords())
		require.NoError(t, err)
		for _, content := range [][]byte{appended, compacted} {
			require.Equal(t, table != "texts", bytes.Contains(content, []byte(`"format_version":5`)), table)
		}
	}
}

func TestOpenLocksTheHome(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		home := t.TempDir()
		openStore(t, home)
		_, err := Open(home, slog.New(slog.DiscardHandler))
		require.ErrorIs(t, err, ErrLocked)
	})
}

func TestCompactionBoundsTheFile(t *testing.T) {
	t.Parallel()
	home, text := t.TempDir(), ""
	for i := range 40 {
		store := openStore(t, home)
		text = strconv.Itoa(i) + strings.Repeat("x", 50_000)
		commitBatch(t, store, func(batch *Batch) {
			texts.Put(batch, "a", text)
			texts.Put(batch, "b", text)
		})
		require.NoError(t, store.Close())
	}
	requireTexts(t, home, text)
	info, err := os.Stat(ListPaths(home)[0])
	require.NoError(t, err)
	require.Less(t, info.Size(), int64(2*minCompactionBytes))
}

func TestTableOptions(t *testing.T) {
	t.Parallel()
	store, messages := NewInMemory(), NewMessageTable[*wrapperspb.StringValue]("messages")
	commitBatch(t, store, func(batch *Batch) {
		accounts.Delete(batch, "a")
		texts.Delete(batch, "a")
		counters.Put(batch, "a", 5)
		messages.Put(batch, "a", wrapperspb.String("text"))
		messages.Put(batch, "empty", &wrapperspb.StringValue{})
	})
	commitBatch(t, store, func(batch *Batch) {
		accounts.Put(batch, "a", "returned")
		texts.Put(batch, "a", "returned")
		counters.Put(batch, "a", 4)
	})
	require.True(t, accounts.IsDeleted(store, "a"))
	require.False(t, accounts.IsDeleted(store, "unknown"))
	require.Equal(t, map[string]string{"a": "returned"}, listValues(t, texts, store))
	require.Equal(t, map[string]uint64{"a": 5}, listValues(t, counters, store))
	require.Len(t, listValues(t, messages, store), 2)
	require.Equal(t, "text", listValues(t, messages, store)["a"].GetValue())
}

func TestMergesConvergeInAnyOrder(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		stores := []*Store{NewInMemory(), NewInMemory(), NewInMemory()}
		for range rapid.IntRange(1, 20).Draw(t, "batchCount") {
			key, number := rapid.StringMatching("[ab]").Draw(t, "key"), rapid.Uint64Range(0, 3).Draw(t, "number")
			table := rapid.SampledFrom([]Table[string]{texts, accounts}).Draw(t, "table")
			commitBatch(t, stores[rapid.IntRange(0, 2).Draw(t, "store")], func(batch *Batch) {
				batch.SetBaseVersion(1 + number)
				if counters.Put(batch, key, number); rapid.Bool().Draw(t, "isDeletion") {
					table.Delete(batch, key)
				} else {
					table.Put(batch, key, rapid.String().Draw(t, "value"))
				}
			})
		}
		var all []Record
		for _, store := range stores {
			all = append(all, store.ListRecords()...)
		}
		for _, store := range stores {
			commitBatch(t, store, func(batch *Batch) { batch.Merge(rapid.Permutation(all).Draw(t, "order")...) })
			require.Equal(t, stores[0].ListRecords(), store.ListRecords())
		}
	})
}
