package correction

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

func TestFullStoreRefusesAndKeepsItsCorrections(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		store, large := NewStore(records.NewInMemory()), &apiv1.Correction{Marks: make([]byte, maxStoredBytes*2/5)}
		first, second, third := decoding.PixelDigest{1}, decoding.PixelDigest{2}, decoding.PixelDigest{3}
		require.NoError(t, store.SetCorrection(first, large))
		time.Sleep(time.Hour)
		require.NoError(t, store.SetCorrection(second, large))
		version := store.GetVersion()
		require.ErrorContains(t, store.SetCorrection(third, large), "limit of 16 MiB")
		require.Equal(t, version, store.GetVersion())
		require.NoError(t, store.SetCorrection(second, large), "a replacement fits")

		forgottenCount, keptCount, err := store.ForgetCorrections(time.Minute)
		require.NoError(t, err)
		require.Equal(t, []int{1, 1}, []int{forgottenCount, keptCount})
		require.NoError(t, store.SetCorrection(third, large))
		for digest, isKept := range map[decoding.PixelDigest]bool{first: false, second: true, third: true} {
			stored, err := store.GetCorrection(digest)
			require.NoError(t, err)
			require.Equal(t, isKept, stored != nil)
		}
	})
}

func TestReplacementRequiresItsBaseAndCanBeRepeated(t *testing.T) {
	store, digest := NewStore(records.NewInMemory()), decoding.PixelDigest{1}
	cropped, marked := &apiv1.Correction{Crop: &apiv1.Crop{Width: 16, Height: 16}}, &apiv1.Correction{Marks: []byte{1}}
	for range 2 {
		require.NoError(t, store.ReplaceCorrection(digest, &apiv1.Correction{}, cropped))
	}
	for _, stale := range []*apiv1.Correction{marked, {}} {
		refusal := apiv1.FindRefusal(store.ReplaceCorrection(digest, &apiv1.Correction{}, stale))
		require.Equal(t, apiv1.RefusalCode_REFUSAL_CODE_CONFLICT, refusal.GetCode())
	}
	require.NoError(t, store.ReplaceCorrection(digest, cropped, marked))
}
