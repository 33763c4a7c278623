package adminserver

import (
	"context"
	"fmt"
	"sync"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/rosterdelta"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// servedRoster is the roster that GetRoster has built last.
type servedRoster struct {
	mutex sync.Mutex // guards the fields below
	// revision is the result of GetRosterRevision before the roster was read.
	revision string
	// exactRevision is that of the state machine at that time, and unixMs the latest time at which it held.
	exactRevision uint64
	unixMs        int64
	index         rosterdelta.Index
}

// GetRoster implements AdminService.
func (s *Server) GetRoster(
	ctx context.Context, request *connect.Request[apiv1.GetRosterRequest],
) (*connect.Response[apiv1.Roster], error) {
	if err := s.waitLinearizable(ctx); err != nil {
		return nil, encodeError(err)
	}
	return buildResponse(s.buildRosterResponse(request.Msg.GetBaseDigest()))
}

func (s *Server) buildRosterResponse(baseDigest []byte) (*apiv1.Roster, error) {
	served := &s.servedRoster
	served.mutex.Lock()
	defer served.mutex.Unlock()
	// The time precedes the revision, so that no roster has a later time than a change that it lacks.
	var unixMs int64
	var exactRevision uint64
	err := s.config.StateMachine.View(func(machine *state.Machine, _ kv.Reader) error {
		unixMs, exactRevision = machine.GetUnixMs(), s.config.StateMachine.GetRosterRevision()
		return nil
	})
	if err != nil {
		return nil, err
	}
	if revision := s.GetRosterRevision(); revision != served.revision {
		roster, err := s.ReadAppliedRoster()
		if err != nil {
			return nil, err
		}
		served.index.SetRoster(roster)
		served.revision, served.exactRevision, served.unixMs = revision, exactRevision, roster.UnixMs
	} else if exactRevision == served.exactRevision {
		served.unixMs = unixMs
	}
	response := served.index.BuildResponse(baseDigest)
	response.UnixMs = served.unixMs
	return response, nil
}

// ReadAppliedRoster returns the roster of the state that this node has applied, which may be stale.
func (s *Server) ReadAppliedRoster() (roster *apiv1.Roster, err error) {
	var appliedStore kv.Reader
	stateMachine, isConsistent := s.config.StateMachine, false
	read := func(machine *state.Machine, store kv.Reader) (err error) {
		revision := stateMachine.GetAccessRevision()
		roster, err = s.auditIndex.GetRoster(machine, store)
		appliedStore, isConsistent = store, revision == stateMachine.GetAccessRevision()
		return err
	}
	if err = stateMachine.ViewYielding(read); err == nil && !isConsistent {
		err = stateMachine.View(read)
	}
	if err == nil {
		err = state.AddStyleHolders(roster, appliedStore)
	}
	if err != nil {
		return nil, err
	}
	// After a restore of roster version 1, the home has a newer list than the replicated state.
	_ = s.config.Credentials.InstallRevocationLists(roster.ListSignedForms()) // A list that cannot be stored is still adopted.
	s.addNodeFields(roster)
	s.rosterRevision.setRosterSize(roster)
	return roster, nil
}

// GetRosterRevision changes whenever the result of ReadAppliedRoster may have changed in more than its time. For a large
// roster, it reports a change of only the mix number and the style holders up to a minute later.
func (s *Server) GetRosterRevision() string {
	nodeFields := new(apiv1.Roster)
	s.addNodeFields(nodeFields)
	stateMachine := s.config.StateMachine
	return fmt.Sprint(stateMachine.GetAccessRevision(), s.rosterRevision.followRevision(stateMachine.GetRosterRevision()), nodeFields)
}

// addNodeFields sets the fields of roster that come from the node's home and from the membership.
func (s *Server) addNodeFields(roster *apiv1.Roster) {
	credentials := s.config.Credentials
	list, profile := credentials.GetRevocationList(), credentials.GetProfile()
	roster.RevocationList, roster.RevocationSequence = list.Signed, list.Sequence
	if signedForms := list.ListSignedForms(); len(signedForms) > 0 {
		roster.RevocationForks = signedForms[1:]
	}
	roster.AuthorityId, roster.Members = credentials.GetAuthorityID(), s.listMembers()
	if len(profile.ReplacedAddresses) > 0 {
		roster.ReplacedAddresses, roster.ReplacementUnixMs = profile.ReplacedAddresses, profile.RestoreTime.UnixMilli()
	}
	for _, change := range profile.AddressChanges {
		roster.AddressChanges = append(roster.AddressChanges,
			&apiv1.NodeAddressChange{From: encodeNode(change.From), To: encodeNode(change.To)})
	}
}

func encodeNode(node pki.Node) *apiv1.NodeAddress {
	return &apiv1.NodeAddress{Name: node.Name, ClientAddress: node.ClientAddress, PeerAddress: node.PeerAddress}
}
