package mirror

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/workerport"
)

// orderingCoordinator orders the records of a studio whose consent does not change.
type orderingCoordinator struct{ point *apiv1.CommitPoint }

func (c *orderingCoordinator) GetCommitPoint(context.Context, *apiv1.CommitPoint) (*apiv1.CommitPoint, error) {
	return c.point.CloneVT(), nil
}

func (c *orderingCoordinator) CommitDecisions(
	_ context.Context, _ *apiv1.CommitPoint, request *apiv1.CommitDecisionsRequest,
) (*apiv1.CommitPoint, error) {
	c.point.Token, c.point.IsReported = c.point.Token+1, true
	c.point.Log = &apiv1.CommittedLog{Ids: slices.Concat(c.point.GetLog().GetIds(), request.GetIds()), Digests: request.GetDigests()}
	return c.point.CloneVT(), nil
}

// grant is a token, a session or a worker that the studio has confirmed.
type grant struct {
	// accountID is empty for a worker, whose secret is its key's fingerprint.
	accountID, secret string
	// name is the one under which the token or the worker was issued. A revocation of it ends the grant also if its home lacks that.
	name    string
	isEnded bool
}

// recoveryModel runs commands, promotions, restores and damage on two homes. Its oracle is the list of confirmed commands, in the order
// in which they were given: after both homes have met, each holds exactly the result, and no ended grant is ever accepted.
type recoveryModel struct {
	t              *testing.T
	random         *rand.Rand
	coordinator    *orderingCoordinator
	enrollment     []byte
	publicKey      []byte
	agent, standby *testHome
	// hasFollowed is set once the standby has connected since it was the agent.
	hasFollowed bool
	archives    [][]byte
	history     []string

	// The components of the agent.
	log      *decisions.Log
	accounts *account.Registry
	workers  *workerport.Registry

	grants            []*grant
	removedAccountIDs []string
	// files and generators have, by name, whether each exists.
	files, generators map[string]bool
}

func selectItem[T any](random *rand.Rand, items []T) (item T, exists bool) {
	if len(items) == 0 {
		return item, false
	}
	return items[random.IntN(len(items))], true
}

// startComponents follows each start of the agent.
func (m *recoveryModel) startComponents() {
	_, err := sealing.OpenKeyring(m.agent.path)
	require.NoError(m.t, err)
	var logErr, accountsErr, workersErr error
	m.log, logErr = decisions.Open(decisions.Config{
		Studio: "paris", Store: m.agent.tables, Coordinator: m.coordinator, Logger: discardLogger,
		ReloadAccess: func() error { return errors.Join(m.accounts.ReloadTokens(), m.workers.ReloadWorkers()) },
	})
	m.accounts, accountsErr = account.Open(m.agent.tables, account.NewProcessTokens(m.agent.path))
	m.workers, workersErr = workerport.OpenRegistry(m.agent.tables, m.enrollment)
	require.NoError(m.t, errors.Join(logErr, accountsErr, workersErr))
	m.log.BeginSession()
	require.NoError(m.t, m.log.Synchronize(m.t.Context()))
}

// endGrants commits a revocation, as package localapi does.
func (m *recoveryModel) endGrants(kind policypb.AccessKind, isEnded func(*grant) bool) {
	require.NoError(m.t, m.log.Restrict(&policypb.Record{Revocations: []*policypb.Revocation{{Kind: kind}}}))
	require.NoError(m.t, m.log.Synchronize(m.t.Context()))
	for _, granted := range m.grants {
		granted.isEnded = granted.isEnded || isEnded(granted)
	}
}

func (m *recoveryModel) isAccepted(granted *grant) bool {
	if granted.accountID == "" {
		return slices.ContainsFunc(m.workers.ListWorkers(), func(worker workerport.Worker) bool { return string(worker.KeyFingerprint) == granted.secret })
	}
	_, err := m.accounts.Authenticate(granted.secret)
	return err == nil
}

func (m *recoveryModel) addToken(token string, err error) {
	require.NoError(m.t, err)
	holder, err := m.accounts.Authenticate(token)
	require.NoError(m.t, err)
	m.grants = append(m.grants, &grant{accountID: holder.ID, secret: token, name: holder.Name})
}

// changeAccess uses few names, so that both homes add the same ones.
func (m *recoveryModel) changeAccess() string {
	name, accounts := fmt.Sprint("name-", m.random.IntN(3)), m.accounts.ListAccounts()[1:]
	existing, hasAccount := selectItem(m.random, accounts)
	isOfAccount := func(granted *grant) bool {
		isKnown := slices.ContainsFunc(accounts, func(other account.Account) bool { return other.ID == granted.accountID })
		return granted.accountID == existing.ID || (granted.accountID != "" && granted.name == existing.Name && !isKnown)
	}
	accepted, isAccepted := selectItem(m.random, slices.DeleteFunc(slices.Clone(m.grants), func(granted *grant) bool {
		return granted.accountID == "" || granted.accountID == account.OwnerName || !m.isAccepted(granted)
	}))
	workers, _ := m.workers.FindWorkers(name)
	switch choice := m.random.IntN(8); {
	case choice < 3 && !slices.ContainsFunc(accounts, func(other account.Account) bool { return other.Name == name }):
		m.addToken(m.accounts.AddAccount(&apiv1.Account{Name: name}))
		return "add account " + name
	case choice == 0 && hasAccount:
		_, err := m.accounts.RemoveAccount(existing.Name)
		require.NoError(m.t, err)
		m.endGrants(policypb.AccessKind_ACCESS_KIND_TOKENS, isOfAccount)
		m.removedAccountIDs = append(m.removedAccountIDs, existing.ID)
		return "remove account " + existing.Name
	case choice < 3 && hasAccount:
		token, err := m.accounts.ResetToken(existing.Name)
		m.endGrants(policypb.AccessKind_ACCESS_KIND_TOKENS, isOfAccount)
		m.addToken(token, err)
		return "reset account " + existing.Name
	case choice < 6 && isAccepted && m.accounts.IsDurableSession(accepted.secret):
		require.NoError(m.t, m.accounts.CloseSession(accepted.secret))
		m.endGrants(policypb.AccessKind_ACCESS_KIND_TOKENS, func(granted *grant) bool { return granted == accepted })
		return "sign out"
	case choice < 6 && isAccepted:
		m.addToken(m.accounts.OpenSession(accepted.secret, true))
		m.grants[len(m.grants)-1].name = accepted.name
		return "sign in"
	case len(workers) > 0:
		require.NoError(m.t, m.workers.RevokeWorker(name))
		m.endGrants(policypb.AccessKind_ACCESS_KIND_WORKERS, func(granted *grant) bool { return granted.accountID == "" && granted.name == name })
		return "revoke worker " + name
	}
	identity, err := pki.OpenLANIdentity(m.agent.path)
	require.NoError(m.t, err)
	token := identity.NewWorkerToken("paris", []string{"127.0.0.1:1"})
	require.NoError(m.t, m.workers.AddWorker(name, token))
	m.grants = append(m.grants, &grant{secret: string(token.GetFingerprint()), name: name})
	return "add worker " + name
}

func (m *recoveryModel) changeFiles() string {
	name := fmt.Sprint("photo-", m.random.IntN(4))
	switch id, hasMix := selectItem(m.random, slices.Sorted(maps.Keys(m.generators))); m.random.IntN(6) {
	case 0, 1, 2:
		m.agent.addFile(name + largeContent)
		m.files[name] = true
		return "upload " + name
	case 3:
		m.agent.removeFile(name + largeContent)
		m.files[name] = false
		return "remove " + name
	case 4:
		if hasMix && m.agent.findMix(id) != nil {
			m.agent.deleteMix(id)
			m.generators[id] = false
			return "delete " + id
		}
	}
	id := fmt.Sprint("mix-", len(m.generators))
	m.agent.createMix(id, store.FirstLocalMix+uint64(len(m.generators)))
	m.agent.completeMix(id, id+largeContent)
	m.generators[id] = true
	return "create " + id
}

// connectHomes compares both homes with the oracle.
func (m *recoveryModel) connectHomes() {
	synchronizeHomes(m.agent, m.standby)
	m.startComponents()
	synchronizeHomes(m.agent, m.standby)
	m.hasFollowed = true
	for _, granted := range m.grants {
		// A stale home can reset an account that the other has removed.
		isEnded := granted.isEnded || slices.Contains(m.removedAccountIDs, granted.accountID)
		require.Equal(m.t, !isEnded, m.isAccepted(granted), "a grant of account %q", granted.accountID)
	}
	for _, home := range []*testHome{m.agent, m.standby} {
		for name, exists := range m.files {
			content, _ := os.ReadFile(home.getFilePath(name + largeContent))
			require.Equal(m.t, exists, string(content) == name+largeContent, name)
		}
		for id, exists := range m.generators {
			require.Equal(m.t, exists, home.readGenerator(id) == id+largeContent, id)
		}
		keyring, err := sealing.OpenKeyring(home.path)
		require.NoError(m.t, err)
		require.Equal(m.t, m.publicKey, keyring.GetPublicKey())
	}
}

// restartHome calls change while the home is stopped.
func (m *recoveryModel) restartHome(home *testHome, change func()) {
	home.closeHome()
	change()
	if home.openHome(home == m.agent); home == m.agent {
		m.startComponents()
	}
}

func (m *recoveryModel) damageFiles(home *testHome) {
	photos, photosErr := filepath.Glob(filepath.Join(filepath.Dir(home.getFilePath("")), "*"))
	generators, err := filepath.Glob(filepath.Join(store.GetGeneratorDirectory(store.GetDirectory(home.path)), "*"))
	require.NoError(m.t, cmp.Or(photosErr, err))
	for _, path := range slices.Concat(photos, generators) {
		[]func(testing.TB, string){flipBit, removePath, func(testing.TB, string) {}}[m.random.IntN(3)](m.t, path)
	}
	if m.random.IntN(2) == 0 {
		removePath(m.t, sealing.GetKeyringPath(home.path))
	}
}

func (m *recoveryModel) runStep() string {
	role := []string{"agent", "standby"}[m.random.IntN(2)]
	home := map[string]*testHome{"agent": m.agent, "standby": m.standby}[role]
	archive, hasArchive := selectItem(m.random, m.archives)
	switch choice := m.random.IntN(40); {
	case choice < 16:
		return m.changeAccess()
	case choice < 24:
		return m.changeFiles()
	case choice < 29 && m.hasFollowed:
		m.agent.restartHome(false)
		m.agent, m.standby, m.hasFollowed = m.standby, m.agent, false
		m.restartHome(m.agent, func() {})
		return "promote the standby"
	case choice < 32:
		var written bytes.Buffer
		err := backup.WriteArchive(&written, m.agent.path, m.agent.tables, m.agent.store)
		require.NoError(m.t, err)
		m.archives = append(m.archives, written.Bytes())
		return "back up"
	case choice < 36 && hasArchive:
		m.restartHome(home, func() {
			_, err := backup.RestoreArchive(bytes.NewReader(archive), home.path)
			require.NoError(m.t, err)
		})
		return "restore into the " + role
	}
	m.connectHomes()
	switch m.random.IntN(4) {
	case 2:
		link := connectHomes(m.agent, m.standby, math.MaxInt64)
		require.True(m.t, link.confirmWrites())
		removePath(m.t, sealing.GetKeyringPath(m.agent.path))
		link.confirmWrites() // The repair of the keys ends the connection.
		link.closeLink()
		m.agent.requiresRestart.Store(false)
		m.restartHome(m.agent, func() {})
		m.connectHomes()
		return "connect, and lose the agent's keys"
	case 0:
		m.restartHome(home, func() { m.damageFiles(home) })
		m.connectHomes()
		return "connect, damage the " + role + ", and connect"
	case 1:
		token, err := agentclient.ReadOwnerToken(home.path)
		require.NoError(m.t, err)
		m.restartHome(home, func() { removePath(m.t, agentclient.GetOwnerTokenPath(home.path)) })
		m.grants = append(m.grants, &grant{accountID: account.OwnerName, secret: token, isEnded: true})
		m.connectHomes()
		return "connect, delete the owner token of the " + role + ", and connect"
	}
	return "connect"
}

func TestRandomRecoveriesLoseAndReviveNothing(t *testing.T) {
	t.Parallel()
	enrolledHome := coordinatortest.StartCluster(t, 1).EnrollStudio("paris").Home
	credentials, credentialsErr := pki.OpenCredentials(enrolledHome)
	keyring, err := sealing.OpenKeyring(enrolledHome)
	require.NoError(t, errors.Join(credentialsErr, err))
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			openCopy := func(isAgent bool) *testHome {
				home := &testHome{t: t, path: t.TempDir(), owner: store.FormatOwner(credentials)}
				require.NoError(t, os.CopyFS(home.path, os.DirFS(enrolledHome)))
				home.openHome(isAgent)
				t.Cleanup(home.closeHome)
				return home
			}
			model := &recoveryModel{
				t: t, random: rand.New(rand.NewPCG(seed, 1)), agent: openCopy(true), standby: openCopy(false), publicKey: keyring.GetPublicKey(),
				coordinator: &orderingCoordinator{&apiv1.CommitPoint{Token: 1, Sharing: &apiv1.Sharing{}}},
				enrollment:  credentials.GetEnrollmentFingerprint(), files: map[string]bool{}, generators: map[string]bool{},
			}
			defer func() { t.Log(strings.Join(model.history, "\n")) }()
			model.startComponents()
			model.connectHomes()
			for range 60 {
				model.history = append(model.history, model.runStep())
				for _, granted := range model.grants {
					require.False(t, granted.isEnded && model.isAccepted(granted), "an ended grant of account %q is accepted", granted.accountID)
				}
			}
			model.connectHomes()
		})
	}
}
