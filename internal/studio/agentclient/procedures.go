package agentclient

import (
	"maps"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
)

// Kind says what a procedure of the local API changes.
type Kind int

const (
	// KindWrite needs an agent that can confirm that it acts for the studio.
	KindWrite Kind = iota
	// KindRead changes nothing, so a client may repeat it.
	KindRead
	// KindRestriction can restrict what the studio shares or who has access. Any agent stores such a request of a caller on its own
	// machine, and its answer says whether that is in force for the studio. See IsRestriction.
	KindRestriction
	// KindSignOut is stored like a restriction, but succeeds without the coordinator's confirmation.
	KindSignOut
	// KindWidening is KindWrite for a procedure that can undo a restriction. See CanWiden.
	KindWidening
)

// ConfirmedHeader is in the response to a restriction. It is "true" if the coordinator has confirmed that, or the studio has left the
// consortium, and otherwise "false".
const ConfirmedHeader = "Sketchmix-Confirmed"

// ActivityWaitingForAgent is LocalStyle.Activity in a home without an agent. PairCount then covers only the pairs of the last scan.
const ActivityWaitingForAgent = "waiting for the agent"

// RestrictionTagHeader is in an owner's response of GetStatus, and changes with each restriction. A request for which CanWiden is true
// widens nothing if it has another value, so that a late one undoes no restriction.
const RestrictionTagHeader = "Sketchmix-Restriction-Tag"

// Procedure describes a procedure of the local API.
type Procedure struct {
	Kind Kind
	// Role is the lowest that may call it.
	Role apiv1.AccountRole
}

const designer, owner = apiv1.AccountRole_ACCOUNT_ROLE_DESIGNER, apiv1.AccountRole_ACCOUNT_ROLE_OWNER

var procedures = map[string]Procedure{
	apiv1connect.AgentServiceGetStatusProcedure:           {KindRead, designer},
	apiv1connect.AgentServiceCreateMixProcedure:           {KindWrite, designer},
	apiv1connect.AgentServicePlanMixProcedure:             {KindRead, designer},
	apiv1connect.AgentServiceRepeatMixProcedure:           {KindWrite, designer},
	apiv1connect.AgentServicePlanRepeatedMixProcedure:     {KindRead, designer},
	apiv1connect.AgentServiceGetMixProcedure:              {KindRead, designer},
	apiv1connect.AgentServiceListMixesProcedure:           {KindRead, designer},
	apiv1connect.AgentServiceWatchMixesProcedure:          {KindRead, designer},
	apiv1connect.AgentServiceCancelMixProcedure:           {KindWrite, designer},
	apiv1connect.AgentServiceFinishMixProcedure:           {KindWrite, designer},
	apiv1connect.AgentServiceRenameMixProcedure:           {KindWrite, designer},
	apiv1connect.AgentServiceDeleteMixProcedure:           {KindWrite, designer},
	apiv1connect.AgentServiceExportGeneratorProcedure:     {KindRead, designer},
	apiv1connect.AgentServiceDownloadGeneratorProcedure:   {KindRead, designer},
	apiv1connect.AgentServiceDrawProcedure:                {KindRead, designer},
	apiv1connect.AgentServiceGetOutlineProcedure:          {KindRead, designer},
	apiv1connect.AgentServiceSetCorrectionProcedure:       {KindWrite, designer},
	apiv1connect.AgentServiceListPartnersProcedure:        {KindRead, designer},
	apiv1connect.AgentServiceListSamplePhotosProcedure:    {KindRead, designer},
	apiv1connect.AgentServiceListModelsProcedure:          {KindRead, designer},
	apiv1connect.AgentServiceListStylesProcedure:          {KindRead, designer},
	apiv1connect.AgentServiceListEventsProcedure:          {KindRead, designer},
	apiv1connect.AgentServiceGetWorkspaceProcedure:        {KindRead, designer},
	apiv1connect.AgentServiceSaveBlendProcedure:           {KindWrite, designer},
	apiv1connect.AgentServiceRemoveFilesProcedure:         {KindWrite, designer},
	apiv1connect.AgentServiceSetDefaultStyleProcedure:     {KindWrite, designer},
	apiv1connect.AgentServiceGetSessionTokenProcedure:     {KindRead, designer},
	apiv1connect.AgentServiceSignOutProcedure:             {KindSignOut, designer},
	apiv1connect.AgentServiceSetSharingProcedure:          {KindRestriction, owner},
	apiv1connect.AgentServiceUpdatePolicyProcedure:        {KindRestriction, owner},
	apiv1connect.AgentServiceUpdateLimitsProcedure:        {KindRestriction, owner},
	apiv1connect.AgentServiceDefineStyleProcedure:         {KindRestriction, owner},
	apiv1connect.AgentServiceSplitStyleProcedure:          {KindRestriction, owner},
	apiv1connect.AgentServiceRemoveStyleProcedure:         {KindRestriction, owner},
	apiv1connect.AgentServiceUpdateSidesProcedure:         {KindWidening, owner},
	apiv1connect.AgentServiceReleasePairsProcedure:        {KindWidening, owner},
	apiv1connect.AgentServiceListUsesProcedure:            {KindRead, owner},
	apiv1connect.AgentServiceApproveMixProcedure:          {KindWidening, owner},
	apiv1connect.AgentServiceVetoMixProcedure:             {KindRestriction, owner},
	apiv1connect.AgentServiceListDecisionsProcedure:       {KindRead, owner},
	apiv1connect.AgentServiceListCreditsProcedure:         {KindRead, owner},
	apiv1connect.AgentServiceForgetCorrectionsProcedure:   {KindWrite, owner},
	apiv1connect.AgentServiceLeaveProcedure:               {KindRestriction, owner},
	apiv1connect.AgentServiceAddAccountProcedure:          {KindWrite, owner},
	apiv1connect.AgentServiceListAccountsProcedure:        {KindRead, owner},
	apiv1connect.AgentServiceResetTokenProcedure:          {KindRestriction, owner},
	apiv1connect.AgentServiceRemoveAccountProcedure:       {KindRestriction, owner},
	apiv1connect.AgentServiceEnableModelProcedure:         {KindWidening, owner},
	apiv1connect.AgentServiceDisableModelProcedure:        {KindRestriction, owner},
	apiv1connect.AgentServiceAddWorkerProcedure:           {KindWrite, owner},
	apiv1connect.AgentServiceListWorkersProcedure:         {KindRead, owner},
	apiv1connect.AgentServiceSetWorkerPermissionProcedure: {KindRestriction, owner},
	apiv1connect.AgentServiceRevokeWorkerProcedure:        {KindRestriction, owner},
	apiv1connect.AgentServiceReadLedgerProcedure:          {KindRead, owner},
	apiv1connect.AgentServiceCreateBackupProcedure:        {KindRead, owner},
	apiv1connect.AgentServiceSetBackupScheduleProcedure:   {KindWrite, owner},
	apiv1connect.AgentServiceAddStandbyProcedure:          {KindWrite, owner},
	apiv1connect.AgentServiceAdoptPairsProcedure:          {KindWidening, owner},
	apiv1connect.AgentServiceRemoveStandbyProcedure:       {KindWrite, owner},

	apiv1connect.ExecutorServiceAcquireTaskProcedure:   {KindWrite, owner},
	apiv1connect.ExecutorServiceRenewLeaseProcedure:    {KindWrite, owner},
	apiv1connect.ExecutorServiceCompleteTaskProcedure:  {KindWrite, owner},
	apiv1connect.ExecutorServiceReadPairsProcedure:     {KindRead, owner},
	apiv1connect.ExecutorServiceReadBaseProcedure:      {KindRead, owner},
	apiv1connect.ExecutorServiceReadInputProcedure:     {KindRead, owner},
	apiv1connect.ExecutorServiceReserveResultProcedure: {KindWrite, owner},
	ProbePath: {KindWrite, designer},
}

// FindProcedure takes an unknown path for an owner's write.
func FindProcedure(path string) Procedure {
	if procedure, isFound := procedures[path]; isFound {
		return procedure
	}
	return Procedure{KindWrite, owner}
}

// IsReadProcedure reports whether a procedure of the local API changes nothing.
func IsReadProcedure(path string) bool { return FindProcedure(path).Kind == KindRead }

// IsRestriction reports whether a request to a procedure of KindRestriction has a restriction. Any other counts as KindWrite.
func IsRestriction(request any) bool {
	switch request := request.(type) {
	case *apiv1.SetLocalSharingRequest:
		return !request.GetIsDryRun()
	case *apiv1.ComputeLimits:
		return request.GetIsPaused()
	case *apiv1.WorkerPermission:
		return !request.GetAllowsSketches()
	case *apiv1.StudioPolicy:
		isRestriction := request.GetForbidsUnsharedRequests() || request.GetHoldsAdditions() ||
			(request.AllowsOfflineUse != nil && !request.GetAllowsOfflineUse())
		for _, isAllowed := range request.GetStyleOfflineUse() {
			isRestriction = isRestriction || !isAllowed
		}
		return isRestriction
	}
	return true
}

// CanWiden reports whether a request to the procedure at path can undo a restriction. It may have a restriction too.
func CanWiden(path string, request any) bool {
	switch request := request.(type) {
	case *apiv1.SetLocalSharingRequest:
		return !request.GetIsDryRun()
	case *apiv1.RemoveStyleRequest:
		return true
	case *apiv1.ComputeLimits:
		return request.IsPaused != nil && !request.GetIsPaused()
	case *apiv1.WorkerPermission:
		return request.GetAllowsSketches()
	case *apiv1.StudioPolicy:
		isOff := func(setting *bool) bool { return setting != nil && !*setting }
		return isOff(request.ForbidsUnsharedRequests) || isOff(request.HoldsAdditions) || request.GetAllowsOfflineUse() ||
			slices.Contains(slices.Collect(maps.Values(request.GetStyleOfflineUse())), true)
	}
	return FindProcedure(path).Kind == KindWidening
}
