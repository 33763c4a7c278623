package state

import (
	"cmp"
	"errors"
	"fmt"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

var errUnknownCommand = errors.New("the log holds a command that this build does not know: " +
	"install the release that the other nodes run")

// Result is the outcome of one command.
type Result struct {
	// Refusal is nil if the command succeeded.
	Refusal *apiv1.Refusal
	// Mix is the mix after a command that creates, cancels, approves or completes it, or drops its members.
	Mix *apiv1.Mix
	// IsDelivered answers a claim whose bytes were accepted earlier.
	IsDelivered bool
	// IsNewDelta answers an upload that has filled its slot in a round.
	IsNewDelta bool
	// StyleHolders are the requesters that have received a row of a removed studio.
	StyleHolders []string
	// IsFenced answers a ClaimInstance that lost against another agent.
	IsFenced bool
	// CommitPoint is the result of a commit of decisions.
	CommitPoint *apiv1.CommitPoint
	// Lease is the result of its update.
	Lease *apiv1.AgentLease
}

// Changes is what a batch changed that connected studios must learn of.
type Changes struct {
	// Mixes are snapshots of the mixes whose status changed in more than a member's delivery.
	Mixes []*apiv1.Mix
	// RekeyedStudios have been enrolled, revoked or removed, or have a new instance, commit point or invitation.
	RekeyedStudios []string
	// StateHashes has one entry per tick.
	StateHashes []*statepb.StateHash
	// MayChangeRoster is false only if the roster is the same apart from its time.
	MayChangeRoster bool
}

// transaction applies one batch.
type transaction struct {
	*Machine
	batch        kv.Batch
	commandIndex int
	// administrator has sent the current command, or is empty.
	administrator   string
	changedMixes    []*mixEntry
	rekeyedStudios  []string
	stateHashes     []*statepb.StateHash
	pendingVersions []*pendingVersion
	// queuedUpdates wait for startQueuedUpdates, and have queuedWeightCount weights.
	queuedUpdates     []*pendingUpdate
	queuedWeightCount int
	// committedWeightCount is the arithmetic that the current command has caused. See admitCommit.
	committedWeightCount int
	// mayChangeRoster becomes Changes.MayChangeRoster.
	mayChangeRoster bool
	// hasPostponedCommit tells advanceMix that admitCommit has refused its mix.
	hasPostponedCommit bool
	// prefetchSum keeps the compiler from removing the loads of prefetchMixes. Nothing reads it.
	prefetchSum uint64
	// depositCandidates caches the lists for listCandidates. writeDeposits deletes an entry.
	depositCandidates map[*studio]candidateIndex
	// err is the first storage or encoding error.
	err error
}

// Apply applies commands in order and writes their effects to batch. After an error the machine must be discarded.
// A nil command stands for an entry that does not decode, and is refused.
func (m *Machine) Apply(batch kv.Batch, commands []*statepb.Command) ([]Result, Changes, error) {
	t := &transaction{Machine: m, batch: batch}
	results := make([]Result, len(commands))
	for index, command := range commands {
		if index%prefetchCount == 0 {
			t.prefetchMixes(commands[index:min(index+prefetchCount, len(commands))])
		}
		if command == nil {
			results[index].Refusal = newUndecodableRefusal()
			continue
		}
		t.commandIndex, t.administrator, t.committedWeightCount = index, command.Administrator, 0
		t.mayChangeRoster = t.mayChangeRoster || !m.isPeriodicCommand(command)
		err := t.applyAtRevision(command, &results[index])
		if results[index].Refusal = apiv1.FindRefusal(err); results[index].Refusal == nil {
			t.recordError(err)
		}
		if t.err != nil {
			return nil, Changes{}, t.err
		}
	}
	changes := t.writeChanges()
	return results, changes, t.err
}

// isPeriodicCommand reports whether an idle cluster applies command too. The first tick of a term can report a recovery.
func (m *Machine) isPeriodicCommand(command *statepb.Command) bool {
	if update := command.GetUpdateLease(); update != nil { // A standby sends its write_sequence every few seconds.
		return update.Action == apiv1.LeaseAction_LEASE_ACTION_UNSPECIFIED
	}
	tick := command.GetTick()
	return command.GetPresence() != nil || tick != nil && tick.Term == m.globals.LastTick.GetTerm() && tick.LostHistory == nil
}

// applyCommand returns a refusal or a fatal error.
func (t *transaction) applyCommand(command *statepb.Command, result *Result) error {
	if isLevel2Operation(command) && !t.hasLevel2() {
		return apiv1.NewLevelRefusal()
	}
	switch operation := command.Operation.(type) {
	case *statepb.Command_RaiseLevel:
		return t.raiseLevel(operation.RaiseLevel.Level)
	case *statepb.Command_RetireModel:
		return t.retireModel(operation.RetireModel.Name)
	case *statepb.Command_ClaimInstance:
		return t.claimInstance(command, result)
	case *statepb.Command_Tick:
		t.applyTick(operation.Tick)
	case *statepb.Command_Presence:
		t.applyPresence(operation.Presence)
	case *statepb.Command_StartEpoch:
		t.startEpoch(operation.StartEpoch, t.HasLevel5())
	case *statepb.Command_StartLevel5Epoch:
		t.startEpoch(operation.StartLevel5Epoch, true)
	case *statepb.Command_UpdateSettings:
		return t.updateSettings(operation.UpdateSettings)
	case *statepb.Command_RegisterModel:
		return t.registerModel(operation.RegisterModel)
	case *statepb.Command_ModelPiece:
		return t.addModelPiece(operation.ModelPiece)
	case *statepb.Command_SetRevocationList:
		return t.setRevocationList(operation.SetRevocationList)
	case *statepb.Command_AddRevocationForks:
		return t.addRevocationForks(operation.AddRevocationForks)
	case *statepb.Command_RecordPin:
		return t.recordPin(command.Studio, operation.RecordPin)
	case *statepb.Command_AdvanceWitnesses:
		t.advanceWitnesses(operation.AdvanceWitnesses)
	case *statepb.Command_Invite:
		return t.inviteStudio(command.Studio, operation.Invite)
	case *statepb.Command_Enroll:
		return t.enrollStudio(command.Studio, operation.Enroll)
	case *statepb.Command_RevokeStudio:
		return t.revokeStudio(command.Studio)
	case *statepb.Command_RemoveStudio:
		if err := t.checkInstance(command); err != nil {
			return err
		}
		if t.isRaisingLevel() {
			return newRetryRefusal("the cluster is raising its feature level")
		}
		return t.removeStudio(command.Studio, operation.RemoveStudio, result)
	case nil:
		// Skipping a command that a newer node understands would fork the state.
		return errUnknownCommand
	default:
		return t.applyStudioCommand(command, result)
	}
	return nil
}

func (t *transaction) applyStudioCommand(command *statepb.Command, result *Result) error {
	caller, err := t.findEnrolledStudio(command.Studio)
	if err = cmp.Or(err, t.checkInstance(command)); err != nil {
		return err
	}
	if err := t.checkEpoch(caller, command.Epoch); err != nil {
		return err
	}
	switch operation := command.Operation.(type) {
	case *statepb.Command_Upload:
		if operation.Upload.Header.IsDeposit() {
			return t.storeDeposit(caller, operation.Upload, command.DeltaNorm)
		}
		return t.acceptDelta(caller, operation.Upload, command.DeltaNorm, result)
	case *statepb.Command_SetProfile:
		return t.setProfile(caller, operation.SetProfile)
	case *statepb.Command_PauseMixes:
		return t.pauseMixes(caller, operation.PauseMixes)
	case *statepb.Command_DeleteMix:
		return t.controlMix(caller, operation.DeleteMix.Mix, result, t.deleteMix)
	case *statepb.Command_Claim:
		if offer := operation.Claim; offer.Header.IsDeposit() {
			result.IsDelivered, err = t.checkDeposit(caller, offer.Header, offer.SizeBytes, offer.Digest)
			return err
		}
		return t.claimSlot(caller, operation.Claim, result)
	case *statepb.Command_ReleaseClaim:
		return t.releaseClaim(caller, operation.ReleaseClaim)
	case *statepb.Command_Skip:
		return t.grantSkip(caller, operation.Skip)
	case *statepb.Command_SetSharing:
		return t.replaceSharing(caller, operation.SetSharing)
	case *statepb.Command_CommitDecisions:
		return t.commitDecisions(caller, operation.CommitDecisions, result)
	case *statepb.Command_UpdateLease:
		return t.updateLease(caller, operation.UpdateLease, result)
	case *statepb.Command_AddDepositKeys:
		return t.addDepositKeys(caller, operation.AddDepositKeys)
	case *statepb.Command_ReportAgent:
		return t.reportAgent(caller, operation.ReportAgent)
	case *statepb.Command_ReportUse:
		return t.reportUse(caller, operation.ReportUse)
	case *statepb.Command_ReportLostMixes:
		return t.reportLostMixes(caller, operation.ReportLostMixes)
	case *statepb.Command_RecordDelivery:
		return t.recordDelivery(caller, operation.RecordDelivery)
	case *statepb.Command_CreateMix:
		return t.createMix(caller, operation.CreateMix, result)
	case *statepb.Command_CancelMix:
		return t.controlMix(caller, operation.CancelMix.Mix, result, t.cancelMix)
	case *statepb.Command_ApproveMix:
		return t.controlMix(caller, operation.ApproveMix.Mix, result, t.approveMix)
	case *statepb.Command_DropMembers:
		return t.controlMix(caller, operation.DropMembers.Mix, result, func(target *mixEntry, callerIndex int) error {
			return t.dropNamedMembers(target, callerIndex, operation.DropMembers)
		})
	case *statepb.Command_CompleteMix:
		return t.controlMix(caller, operation.CompleteMix.Mix, result, func(target *mixEntry, callerIndex int) error {
			return t.completeMix(target, callerIndex, operation.CompleteMix)
		})
	default:
		return fmt.Errorf("command %T has no handler", operation)
	}
}
