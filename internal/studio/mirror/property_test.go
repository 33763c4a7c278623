package mirror

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

var seedCount = flag.Int("seeds", 12, "number of seeds of TestRandomTakeovers")

// register holds the values that a reader may see: the last confirmed one, and the later ones.
type register map[string]bool

// takeoverModel runs random writes and faults on two homes, and knows what they may hold.
type takeoverModel struct {
	t              *testing.T
	random         *rand.Rand
	agent, standby *testHome
	link           *testLink
	// isStandbyCurrent is set from a confirmation until the next takeover.
	isStandbyCurrent bool
	step             int

	// settings and generators are by key and by mix ID. "" stands for none.
	settings, generators map[string]register
	// The IDs of the mixes, the names of the accounts, the contents of the files, and the sizes of the ledger's entries, with whether
	// each is confirmed. Each must exist exactly once at the end, unless it is in deleted.
	mixIDs, accounts, files map[string]bool
	entries                 map[uint64]bool
	deleted                 map[string]bool
	// repeatedAccountIDs has, by name, the account of a repeated request. That of the unconfirmed attempt may exist beside it.
	repeatedAccountIDs map[string]string
}

func (m *takeoverModel) selectKey(keys map[string]bool) string {
	if len(keys) == 0 {
		return ""
	}
	sorted := slices.Sorted(maps.Keys(keys))
	return sorted[max(0, len(sorted)-1-m.random.IntN(3))]
}

func allowValue(registers map[string]register, key, value string) {
	if registers[key] == nil {
		registers[key] = register{"": true}
	}
	registers[key][value] = true
}

// listAccounts returns, by name, the IDs of the accounts from the oldest to the newest, which keeps the name.
func (h *testHome) listAccounts() map[string][]string {
	accounts, err := account.IdentityTable.ListInWriteOrder(h.tables)
	require.NoError(h.t, err)
	ids := map[string][]string{}
	for _, identity := range accounts {
		ids[identity.Name] = append(ids[identity.Name], identity.ID)
	}
	return ids
}

// writeRandomly also repeats the unconfirmed requests that the home lacks, as their clients do after a takeover.
func (m *takeoverModel) writeRandomly(home *testHome) {
	m.step++
	unique := fmt.Sprintf("%05d", m.step)
	switch id, file, name := m.selectKey(m.mixIDs), m.selectKey(m.files), m.selectKey(m.accounts); m.random.IntN(9) {
	case 0:
		key := fmt.Sprint(m.random.IntN(3))
		home.updateTables(func(batch *records.Batch) {
			settingTable.Put(batch, key, unique)
			settingTable.Put(batch, "copy of "+key, unique)
		})
		allowValue(m.settings, key, unique)
	case 1:
		home.createMix("mix"+unique, 0)
		m.mixIDs["mix"+unique] = false
	case 2, 3:
		if record := home.findMix(id); id != "" && record == nil && home == m.agent {
			home.createMix(id, 0)
		} else if record != nil && !record.GetMix().GetStatus().GetState().IsFinal() {
			home.completeMix(id, unique)
			allowValue(m.generators, id, unique)
		} else if record != nil && m.mixIDs[id] && m.random.IntN(2) == 0 {
			home.deleteMix(id)
			allowValue(m.generators, id, "")
			m.deleted[id] = true
		}
	case 4:
		require.NoError(m.t, home.store.PutLedgerEntry(&apiv1.LedgerEntry{UnixMs: time.Now().UnixMilli(), SizeBytes: uint64(m.step)}, uint64(m.step)))
		require.NoError(m.t, home.store.Sync())
		m.entries[uint64(m.step)] = false
	case 5:
		home.addFile("file" + unique)
		m.files["file"+unique] = false
	case 6:
		if m.files[file] {
			home.removeFile(file)
			m.deleted[file] = true
		}
	case 7, 8:
		accountIDs := home.listAccounts()[name]
		if m.accounts[name] && accountIDs != nil && m.random.IntN(2) == 0 {
			home.updateTables(func(batch *records.Batch) {
				for _, accountID := range accountIDs {
					account.IdentityTable.Delete(batch, accountID)
				}
			})
			m.deleted[name] = true
			return
		} else if name == "" || accountIDs != nil || m.accounts[name] || home != m.agent {
			name = "account" + unique
		} else {
			m.repeatedAccountIDs[name] = unique
		}
		home.updateTables(func(batch *records.Batch) { putAccount(batch, unique, name) })
		m.accounts[name] = false
	}
}

// checkConfirmed requires home to hold everything that was confirmed.
func (m *takeoverModel) checkConfirmed(home *testHome) {
	for key, allowed := range m.settings {
		require.Contains(m.t, allowed, home.getSetting(key), "setting %s", key)
		require.Equal(m.t, home.getSetting(key), home.getSetting("copy of "+key), "a batch is split")
	}
	for id, isConfirmed := range m.mixIDs {
		require.True(m.t, !isConfirmed || home.findMix(id) != nil, id)
		if allowed := m.generators[id]; allowed != nil && isConfirmed {
			require.Contains(m.t, allowed, home.readGenerator(id), id)
		}
	}
	accounts, sizes := home.listAccounts(), map[uint64]bool{}
	for name, isConfirmed := range m.accounts {
		require.True(m.t, !isConfirmed || m.deleted[name] || accounts[name] != nil, name)
	}
	for content, isConfirmed := range m.files {
		stored, _ := os.ReadFile(home.getFilePath(content))
		require.True(m.t, !isConfirmed || m.deleted[content] || string(stored) == content, content)
	}
	require.NoError(m.t, home.store.VisitLedger(0, func(entry *apiv1.LedgerEntry) error {
		require.False(m.t, sizes[entry.GetSizeBytes()] && !entry.GetIsTakeover(), "an entry is doubled")
		sizes[entry.GetSizeBytes()] = true
		return nil
	}))
	for size, isConfirmed := range m.entries {
		require.True(m.t, !isConfirmed || sizes[size], "entry %d", size)
	}
}

// recordConfirmation follows a WaitForReplica, by which the agent has also merged every write of the other home.
func (m *takeoverModel) recordConfirmation() {
	m.isStandbyCurrent = true
	for _, confirmed := range []map[string]bool{m.mixIDs, m.accounts, m.files} {
		for key := range confirmed {
			confirmed[key] = true
		}
	}
	for size := range m.entries {
		m.entries[size] = true
	}
	m.checkConfirmed(m.agent)
	for key := range m.settings {
		m.settings[key] = register{m.agent.getSetting(key): true}
	}
	idCounts := map[string]int{}
	require.NoError(m.t, m.agent.store.VisitMixes(func(record *storepb.MixRecord) error {
		id := record.GetMix().GetSpec().GetRequest().GetId()
		idCounts[id]++
		generator := m.agent.readGenerator(id)
		require.Equal(m.t, 1, idCounts[id], "mix %s is doubled", id)
		require.Equal(m.t, m.deleted[id], record.GetIsDeleted(), id)
		require.Equal(m.t, record.GetMix().GetStatus().GetState().IsFinal() && !m.deleted[id], generator != "", id)
		m.generators[id] = register{generator: true}
		return nil
	}))
	contents, accounts := m.agent.readContents(), m.agent.listAccounts()
	for name, id := range m.repeatedAccountIDs {
		require.True(m.t, m.deleted[name] || slices.Index(accounts[name], id) == len(accounts[name])-1, "the repetition of %s has lost its name", name)
	}
	for key := range m.deleted {
		require.NotContains(m.t, accounts, key)
		require.NotContains(m.t, contents, itemKey{workspaceCollection, "owner/" + formatFileID(key)})
		require.NoFileExists(m.t, m.standby.getFilePath(key))
	}
	require.Equal(m.t, contents, m.standby.readContents())
}

func (m *takeoverModel) disconnectHomes() {
	if m.link != nil {
		m.link.closeLink()
		m.link = nil
	}
	if m.agent.requiresRestart.Swap(false) {
		m.agent.restartHome(true)
	}
}

func (m *takeoverModel) runStep() {
	switch choice := m.random.IntN(20); {
	case choice < 11:
		m.writeRandomly(m.agent)
	case choice < 16:
		if m.link == nil {
			m.link = connectHomes(m.agent, m.standby, []int64{math.MaxInt64, 8*bucketCount + m.random.Int64N(4000)}[m.random.IntN(2)])
		}
		if m.link.confirmWrites() {
			m.recordConfirmation()
		} else {
			m.disconnectHomes()
		}
	case choice < 18:
		m.disconnectHomes()
		home := []*testHome{m.agent, m.standby}[m.random.IntN(2)]
		home.restartHome(home == m.agent)
	case m.isStandbyCurrent:
		m.disconnectHomes()
		m.agent, m.standby, m.isStandbyCurrent = m.standby, m.agent, false
		m.agent.restartHome(true)
		m.checkConfirmed(m.agent)
		// The previous agent is cut off, and goes on writing.
		for range m.random.IntN(12) {
			m.writeRandomly([]*testHome{m.agent, m.standby}[m.random.IntN(2)])
		}
		m.standby.restartHome(false)
	}
}

func TestRandomTakeovers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			model := &takeoverModel{
				t: t, random: rand.New(rand.NewPCG(seed, 0)), agent: newTestHome(t, true), standby: newTestHome(t, false),
				settings: map[string]register{}, generators: map[string]register{}, entries: map[uint64]bool{},
				mixIDs: map[string]bool{}, accounts: map[string]bool{}, files: map[string]bool{}, deleted: map[string]bool{},
				repeatedAccountIDs: map[string]string{},
			}
			defer model.disconnectHomes()
			for range 80 {
				model.runStep()
			}
			model.disconnectHomes()
			synchronizeHomes(model.agent, model.standby)
			model.recordConfirmation()
		})
	}
}
