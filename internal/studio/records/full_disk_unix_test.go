//go:build unix

package records

import (
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The limit on the size of files applies to the whole process, so this test is not parallel.
func TestFullDiskLeavesTheReserveToRestrictions(t *testing.T) {
	home, _ := createHome(t)
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 2 * reserveBytes, Max: original.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &original)) }()
	store, storedCount := openStore(t, home), 2
	addText := func(batch *Batch) error {
		texts.Put(batch, strconv.Itoa(storedCount), strings.Repeat("x", 10_000))
		return nil
	}
	for store.Update(addText) == nil {
		storedCount++
	}
	for range 10 {
		require.Error(t, store.Update(addText))
		require.NoError(t, store.Update(func(batch *Batch) error {
			batch.UseReserve()
			return addText(batch)
		}))
		storedCount++
		require.NoError(t, store.Close())
		store = openStore(t, home)
		require.Len(t, listValues(t, texts, store), storedCount)
	}
}
