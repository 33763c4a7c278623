package pki

import (
	"crypto/tls"
	"crypto/x509"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoredProfileVersion2KeepsItsRestore(t *testing.T) {
	profile, err := readProfile("../lab/compatibility/upgrade/testdata/identity/88e3997")
	require.NoError(t, err)
	require.Equal(t, 2, profile.FormatVersion)
	require.Equal(t, "node-4", profile.Nodes[0].Name)
	require.NotEmpty(t, profile.ReplacedAddresses)
	require.NotZero(t, profile.RestoreTime)
}

func TestStoredProfileVersion2HasTheRestoreCount(t *testing.T) {
	require.EqualValues(t, 1, ReadRestoreCount("../lab/compatibility/upgrade/testdata/identity/88e3997"))
}

func TestStoredCertificateURIHasTheOrigin(t *testing.T) {
	stored, err := os.ReadFile("../lab/compatibility/upgrade/testdata/identity/88e3997/rejoined/certificate-uri.txt")
	require.NoError(t, err)
	uri, err := url.Parse(string(stored))
	require.NoError(t, err)
	credentials := &Credentials{keyPair: &tls.Certificate{Leaf: &x509.Certificate{URIs: []*url.URL{uri}}}}
	require.EqualValues(t, int64(1799514001573), credentials.GetOriginUnixMs())
}

func TestStoredRevocationForksVersion1AreAllEnforced(t *testing.T) {
	const home = "../lab/compatibility/upgrade/testdata/revocations/88e3997"
	encoded, err := os.ReadFile(filepath.Join(home, "authority.der"))
	require.NoError(t, err)
	holder := new(Credentials)
	holder.authority, err = x509.ParseCertificate(encoded)
	require.NoError(t, err)
	require.NoError(t, holder.readRevocationList(home))
	list := holder.GetRevocationList()
	require.Len(t, list.ListSignedForms(), 2)
	for name, expected := range map[string]error{"lost": ErrRevoked, "later": ErrRevoked, "other": nil} {
		require.ErrorIs(t, list.CheckIdentity(Identity{Role: RoleMonitor, Name: name, KeyFingerprint: []byte("key")}), expected, name)
	}
}

func TestStoredPinVersion1ProvesItsGeneration(t *testing.T) {
	directories, err := filepath.Glob("../lab/compatibility/upgrade/testdata/generation/*/identity")
	require.NoError(t, err)
	require.NotEmpty(t, directories)
	for _, directory := range directories {
		encoded, err := os.ReadFile(filepath.Join(directory, "authority.der"))
		require.NoError(t, err)
		holder := new(Credentials)
		holder.authority, err = x509.ParseCertificate(encoded)
		require.NoError(t, err)
		stored, isValid := holder.readPin(filepath.Join(directory, PinFile))
		require.True(t, isValid)
		require.True(t, stored.isWitness)
		require.Equal(t, "node-2", stored.signer.Name)
		require.Positive(t, stored.Generation.Epoch)
	}
}
