package sealing

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
)

func TestDepositOpensOnlyWithItsKeyAndBinding(t *testing.T) {
	t.Parallel()
	requester, other := openKeyring(t, t.TempDir()), openKeyring(t, t.TempDir())
	binding := DepositBinding{Studio: "b", Style: "ink", Model: "m", Revision: 7, DeltaDigest: model.Digest([]byte("delta"))}
	plaintext := []byte("the weights of the head")
	key := GenerateAccessKey()
	sealedHead, err := SealDepositHead(binding, key, plaintext)
	require.NoError(t, err)
	require.LessOrEqual(t, len(sealedHead), len(plaintext)+OverheadBytes)
	require.NotContains(t, string(sealedHead), "weights")
	repeatedHead, err := SealDepositHead(binding, key, plaintext)
	require.NoError(t, err)
	require.NotEqual(t, sealedHead[1+saltBytes:], repeatedHead[1+saltBytes:], "each deposit has a fresh key")
	otherHead, err := SealDepositHead(binding, GenerateAccessKey(), plaintext)
	require.NoError(t, err)
	wrapped, err := WrapDepositKey("b", key, "a", requester.GetPublicKey())
	require.NoError(t, err)
	_, err = WrapDepositKey("b", key, "a", []byte("short"))
	require.ErrorContains(t, err, `head_key of studio "a"`)

	spec := &apiv1.MixSpec{Request: &apiv1.MixRequest{
		Model: "m", HeadKey: requester.GetPublicKey(), Cohort: []*apiv1.Share{{Studio: "a"}, {Studio: "b", Style: "ink"}},
	}}
	response := &apiv1.GetDepositResponse{
		Deposit: &apiv1.Deposit{StyleRevision: 7}, Delta: []byte("delta"), SealedHead: sealedHead, WrappedKey: wrapped.GetWrappedKey(),
	}
	opened, err := requester.OpenDepositHead(spec, 1, response)
	require.NoError(t, err)
	require.Equal(t, plaintext, opened)
	_, err = other.OpenDepositHead(spec, 1, response)
	require.ErrorIs(t, err, ErrKeyMissing)

	for name, modify := range map[string]func(*apiv1.MixRequest, *apiv1.GetDepositResponse){
		"studio":   func(request *apiv1.MixRequest, _ *apiv1.GetDepositResponse) { request.Cohort[1].Studio = "c" },
		"style":    func(request *apiv1.MixRequest, _ *apiv1.GetDepositResponse) { request.Cohort[1].Style = "" },
		"model":    func(request *apiv1.MixRequest, _ *apiv1.GetDepositResponse) { request.Model = "n" },
		"head_key": func(request *apiv1.MixRequest, _ *apiv1.GetDepositResponse) { request.HeadKey = other.GetPublicKey() },
		"revision": func(_ *apiv1.MixRequest, response *apiv1.GetDepositResponse) { response.Deposit.StyleRevision++ },
		"delta":    func(_ *apiv1.MixRequest, response *apiv1.GetDepositResponse) { response.Delta[0]++ },
		"head":     func(_ *apiv1.MixRequest, response *apiv1.GetDepositResponse) { response.SealedHead = otherHead },
		"no salt": func(_ *apiv1.MixRequest, response *apiv1.GetDepositResponse) {
			response.SealedHead = sealedHead[:saltBytes]
		},
		"no key": func(_ *apiv1.MixRequest, response *apiv1.GetDepositResponse) { response.WrappedKey = nil },
	} {
		changedSpec, changedResponse := proto.CloneOf(spec), proto.CloneOf(response)
		modify(changedSpec.GetRequest(), changedResponse)
		for _, keyring := range []*Keyring{requester, other} {
			_, err := keyring.OpenDepositHead(changedSpec, 1, changedResponse)
			require.Error(t, err, name)
		}
	}
}
