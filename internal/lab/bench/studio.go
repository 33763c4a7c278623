package bench

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// studio is one synthetic studio. It is the client.SessionHandler of its first workstation, and the client.Observer of all.
type studio struct {
	client.NopObserver
	run          *run
	id           string
	workstations []*client.Client
	// setSynchronized reports the first complete snapshot.
	setSynchronized func()
	// memberships holds the studio's live mixes by number. Only the handler's methods use it and isConnected.
	memberships map[uint64]*membership
	isConnected bool
	// uploads maps the *apiv1.DeltaHeader of each upload in progress to its *task.
	uploads sync.Map
}

// membership is what a studio knows of one mix.
type membership struct {
	mix   *mix
	index int
	// version is the last one received, and round the last one for which a task was created.
	version, round uint32
	hasFinished    bool
}

func (r *run) getStudioID(index int) string { return fmt.Sprintf("%s-%04d", r.studioPrefix, index) }

func (r *run) startStudio(ctx context.Context, index int) error {
	synchronized := make(chan struct{})
	started := &studio{
		run: r, id: r.getStudioID(index), memberships: map[uint64]*membership{}, setSynchronized: sync.OnceFunc(func() {
			close(synchronized)
		}),
	}
	r.studios[index] = started
	credentials, err := r.enrollStudio(ctx, started.id)
	if err != nil {
		return err
	}
	config := client.Config{
		Addresses: credentials.GetAddresses(), TLS: credentials.GetClientTLS(), Dial: r.dialNode, Observer: started,
	}
	for workstationIndex := range r.WorkstationCount {
		workstation, err := client.New(config)
		if err != nil {
			return err
		}
		started.workstations = append(started.workstations, workstation)
		if workstationIndex == 0 {
			go func() { r.fail(workstation.RunSession(r.ctx, started)) }()
		} else if _, err := workstation.ListMixes(ctx, 0); err != nil { // The first call opens the connection.
			return err
		}
	}
	select {
	case <-synchronized:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// enrollStudio keeps the key in memory only.
func (r *run) enrollStudio(ctx context.Context, id string) (*pki.Credentials, error) {
	home, err := os.MkdirTemp("", "sketchmix-bench-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(home)
	invitation, err := r.Admin.Invite(ctx, id, time.Hour)
	if err != nil {
		return nil, err
	}
	return enrollment.Join(ctx, enrollment.JoinRequest{
		Token: invitation.Token, Home: home, Sharing: &apiv1.Sharing{IsSharedWithAll: true}, Dial: r.Dial,
	})
}

func (r *run) dialNode(ctx context.Context, address string) (net.Conn, error) {
	r.recorder.recordDial()
	return r.Dial(ctx, address)
}

// removeStudios also ends the mixes that a failed run has left.
func (r *run) removeStudios(ctx context.Context) error {
	r.Logger.Info("next step", "step", "remove the studios")
	r.fail(nil)
	err := runConcurrently(ctx, len(r.studios), func(ctx context.Context, index int) error {
		removed := r.studios[index]
		if removed == nil {
			return nil
		}
		for _, workstation := range removed.workstations {
			workstation.Close()
		}
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		_, err := r.Admin.RemoveStudio(ctx, removed.id)
		if apiv1.FindRefusal(err).GetCode() == apiv1.RefusalCode_REFUSAL_CODE_STUDIO_UNKNOWN {
			return nil
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("studios whose IDs begin with %q remain in the cluster; remove them with `sketchmix admin "+
			"studio remove`: %w", r.studioPrefix, err)
	}
	return nil
}

// ListKnownMixes returns nothing, because the client tracks every mix that it has delivered.
func (s *studio) ListKnownMixes() []client.KnownMix { return nil }

func (s *studio) HandleDisconnect(error) { s.setConnected(false) }

func (s *studio) setConnected(isConnected bool) {
	if isConnected && !s.isConnected {
		s.run.recorder.recordSession(1)
	} else if !isConnected && s.isConnected {
		s.run.recorder.recordSession(-1)
	}
	s.isConnected = isConnected
}

func (s *studio) HandleSynchronized(unknownMixes []uint64) {
	if len(unknownMixes) > 0 {
		s.run.fail(fmt.Errorf("the cluster has lost mixes %v", unknownMixes))
	}
	s.setConnected(true)
	s.setSynchronized()
}

// HandleEvent creates a task for each round once the studio holds its base version, as an agent would.
func (s *studio) HandleEvent(event client.Event) {
	number, status := event.Spec.GetNumber(), event.Status
	if status.GetState().IsFinal() {
		delete(s.memberships, number)
		return
	}
	member := s.memberships[number]
	if member == nil {
		found, isKnown := s.run.mixes.Load(event.Spec.GetRequest().GetId())
		if !isKnown {
			return
		}
		member = &membership{mix: found.(*mix), index: event.Spec.FindMember(s.id)}
		s.memberships[number] = member
	}
	member.version = max(member.version, event.Checkpoint.GetReceipt().GetVersion())
	for _, version := range event.Versions {
		member.version++
		if err := member.mix.recordVersion(member.version, version); err != nil {
			s.run.fail(fmt.Errorf("mix %d: %w", number, err))
		}
	}
	role := status.GetMembers()[member.index].GetRole()
	switch {
	case member.version != status.GetVersion():
	case status.GetHasFinishedRounds() && member.index == 0 && !member.hasFinished:
		member.hasFinished = true
		go s.run.replaceMix(member.mix, number, status)
	case status.GetRound() > member.round &&
		(role == apiv1.MemberRole_MEMBER_ROLE_EXPECTED || role == apiv1.MemberRole_MEMBER_ROLE_OPTIONAL):
		member.round = status.GetRound()
		s.run.ready.addTask(&task{studio: s, mix: member.mix, memberIndex: member.index, header: &apiv1.DeltaHeader{
			Mix: number, Round: status.GetRound(), BaseVersion: status.GetVersion(), Phase: status.GetPhase(),
		}})
	}
}

// ObserveUploadResult takes the digest that the client has computed.
func (s *studio) ObserveUploadResult(header *apiv1.DeltaHeader, digest []byte, _ *apiv1.Refusal) {
	if found, isKnown := s.uploads.Load(header); isKnown {
		found.(*task).digest = digest
	}
}
