package consent

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// modelHome is a home of a studio, with the expected state of its consent for the style "flats".
type modelHome struct {
	path                       string
	hasKey, isShared, isUnsent bool
	// isChosen is set while an unconfirmed choice shares the style.
	isChosen bool
	// readChangeCount is the changeCount at which the home last read or wrote the coordinator's consent.
	readChangeCount int
}

// orderModel applies operations to two homes of one studio and to a model of the documented rules, and compares the two.
type orderModel struct {
	t       *testing.T
	cluster *coordinatortest.Cluster
	studio  string
	homes   [2]modelHome
	// isShared and changeCount describe the coordinator's consent.
	isShared    bool
	changeCount int
}

func newOrderModel(t *testing.T, cluster *coordinatortest.Cluster, studio string) *orderModel {
	model := &orderModel{t: t, cluster: cluster, studio: studio}
	model.homes[0].path = t.TempDir()
	model.joinHome(&model.homes[0])
	model.restoreHome(&model.homes[1], model.homes[0])
	return model
}

// openRegistry starts a new process in home. The caller must close its client.
func (m *orderModel) openRegistry(home *modelHome) *Registry {
	credentials, err := pki.OpenCredentials(home.path)
	require.NoError(m.t, err)
	coordinator, err := client.New(client.Config{Addresses: credentials.GetAddresses(), TLS: credentials.GetClientTLS()})
	require.NoError(m.t, err)
	registry, err := Open(Config{
		Home: home.path, Credentials: credentials, Client: coordinator, Logger: slog.New(slog.DiscardHandler),
		PrepareChange: func(_, _ State) error { return nil }, OnChange: func() {},
	})
	require.NoError(m.t, err)
	return registry
}

func (m *orderModel) changeOffline(home *modelHome, isShared bool) {
	registry := m.openRegistry(home)
	defer registry.config.Client.Close()
	require.NoError(m.t, registry.UpdateSharing(func(sharing *apiv1.Sharing) error {
		ReplaceStyle(sharing, "flats", &apiv1.Sharing{IsSharedWithAll: isShared})
		return nil
	}, "flats"))
	home.isShared, home.isChosen, home.isUnsent = isShared, isShared, true
}

// readCoordinator keeps a choice only if home has missed no change, and otherwise what both consents allow.
func (m *orderModel) readCoordinator(home *modelHome) {
	home.isChosen = home.isChosen && home.readChangeCount == m.changeCount
	home.isShared = home.isShared && (home.isChosen || m.isShared)
}

func (m *orderModel) synchronizeHome(home *modelHome) {
	if !home.hasKey {
		return
	}
	registry := m.openRegistry(home)
	defer registry.config.Client.Close()
	require.NoError(m.t, registry.synchronizeConsent(m.t.Context()))
	wasShared := home.isShared
	if m.readCoordinator(home); home.isUnsent || home.isShared != m.isShared || home.isShared != wasShared {
		m.isShared, m.changeCount = home.isShared, m.changeCount+1
	}
	home.isChosen, home.isUnsent, home.readChangeCount = false, false, m.changeCount
	remote, err := registry.config.Client.GetSharing(m.t.Context())
	require.NoError(m.t, err)
	require.Equal(m.t, m.isShared, !IsPrivate(remote.GetSharing(), "flats"), "the coordinator's consent")
}

func (m *orderModel) joinHome(home *modelHome) {
	ctx := m.t.Context()
	invitation, err := m.cluster.Admin.InviteAgain(ctx, m.studio, time.Hour)
	require.NoError(m.t, err)
	_, err = enrollment.Join(ctx, enrollment.JoinRequest{
		Token: invitation.Token, Home: home.path, Sharing: &apiv1.Sharing{}, MergeSharing: MergeEnrolledSharing,
		PrepareHome: func(credentials *pki.Credentials, addresses []string) error {
			return AdoptEnrollment(ctx, home.path, credentials, client.Config{Addresses: addresses, TLS: credentials.GetClientTLS()})
		},
	})
	require.NoError(m.t, err)
	m.readCoordinator(home)
	m.changeCount++
	m.homes[0].hasKey, m.homes[1].hasKey = false, false
	home.hasKey, home.readChangeCount = true, m.changeCount
}

// restoreHome replaces home by a backup of source, which omits the pending choices.
func (m *orderModel) restoreHome(home *modelHome, source modelHome) {
	*home = source
	home.path, home.isChosen, home.isUnsent = m.t.TempDir(), false, false
	require.NoError(m.t, os.CopyFS(home.path, os.DirFS(source.path)))
	require.NoError(m.t, removeChoices(home.path))
}

func (m *orderModel) removeStudio() {
	_, err := m.cluster.Admin.RemoveStudio(m.t.Context(), m.studio)
	require.NoError(m.t, err)
	m.isShared, m.changeCount = false, m.changeCount+1
	m.homes[0].hasKey, m.homes[1].hasKey = false, false
}

// applySteps takes steps that consist of an operation and the index of a home, such as "join1".
func (m *orderModel) applySteps(steps []string) {
	m.t.Log(steps)
	for stepIndex, step := range steps {
		homeIndex := step[len(step)-1] - '0'
		home := &m.homes[homeIndex]
		switch operation := step[:len(step)-1]; operation {
		case "share", "withdraw":
			m.changeOffline(home, operation == "share")
		case "connect":
			m.synchronizeHome(home)
		case "join":
			m.joinHome(home)
		case "restore":
			m.restoreHome(home, m.homes[1-homeIndex])
		default:
			m.removeStudio()
		}
		require.Equal(m.t, home.isShared, !IsPrivate(pki.ReadSharing(home.path), "flats"), "step %d, %s", stepIndex, step)
	}
}

func TestOrdersOfChangesRestoresAndJoinsFollowTheModel(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	orders := [][]string{
		strings.Fields("withdraw0 connect0 join1 share1 connect1"),
		strings.Fields("share1 withdraw0 connect0 join1 connect1"),
		strings.Fields("share1 join1 connect1"),
		strings.Fields("share1 remove0 join1 connect1"),
		strings.Fields("share0 connect0 restore1 withdraw0 connect0 join1 connect1"),
		strings.Fields("share0 connect0 join1 connect1"),
	}
	operations := strings.Fields("share share share withdraw connect connect connect join join restore remove")
	for seed := range uint64(12) {
		random, steps := rand.New(rand.NewPCG(seed, 0)), make([]string, 20)
		for index := range steps {
			steps[index] = fmt.Sprint(operations[random.IntN(len(operations))], random.IntN(2))
		}
		orders = append(orders, steps)
	}
	for index, steps := range orders {
		studio := fmt.Sprint("studio-", index)
		t.Run(studio, func(t *testing.T) { newOrderModel(t, cluster, studio).applySteps(steps) })
	}
}
