package policymodel

import (
	"fmt"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
)

// link is one direction of a studio's link. Small messages and large ones are two FIFO queues that share its rate.
type link struct{ idleTime, smallIdleTime time.Time }

// studio models an agent.
type studio struct {
	*consortium
	scenario.Studio
	scheduler        *scheduler.Scheduler
	uplink, downlink link
	mixes            map[uint64]*liveMix
	requestTimes     map[string]time.Time
	downloadCount    int
}

type liveMix struct {
	scheduler.Membership
	// sentStatus is the coordinator's latest, and status the latest that has arrived.
	sentStatus, status *apiv1.MixStatus
	isDownloading      bool
	// heldVersion is the last version whose weights have arrived. onWeights runs once that is the status's version.
	heldVersion uint32
	onWeights   func()
	// job is the work on top of jobVersion, or nil.
	job        *scheduler.Job
	jobVersion uint32
	skipRound  uint32
	// remainingDuration is the slot time that job still needs.
	remainingDuration time.Duration
}

// computeArrival queues a message. A small one is multiplexed with the large ones, so it waits at most multiplexDelay for them.
func (s *studio) computeArrival(queue *link, rateKbps float64, sizeBytes int) time.Time {
	duration := clock.ConvertSeconds(float64(sizeBytes) * 8 / 1000 / rateKbps)
	queue.idleTime = findLater(queue.idleTime, s.now).Add(duration)
	end := queue.idleTime
	if sizeBytes <= apiv1.MaxInlineBytes {
		queue.smallIdleTime = findLater(queue.smallIdleTime, s.now).Add(duration)
		if limit := queue.smallIdleTime.Add(multiplexDelay); end.After(limit) {
			end = limit
		}
	}
	return end.Add(clock.ConvertSeconds(s.RoundTripMs / 2000))
}

func (s *studio) sendCommand(command *statepb.Command, sizeBytes int, handleReply func(isAccepted bool)) {
	command.Studio = s.ID
	s.scheduleEvent(s.computeArrival(&s.uplink, s.UplinkKbps, messageBytes+sizeBytes).Add(commitDuration), func() {
		isAccepted := s.applyCommand(command).Refusal == nil
		s.scheduleEvent(s.computeArrival(&s.downlink, s.DownlinkKbps, messageBytes), func() {
			handleReply(isAccepted)
			s.dispatchJobs()
		})
	})
}

func (s *studio) requestMix(mixIndex int, cohort []string) {
	request := &apiv1.MixRequest{Id: fmt.Sprint("mix-", mixIndex), Model: "model", HeadKey: []byte("key")}
	for _, id := range cohort {
		request.Cohort = append(request.Cohort, &apiv1.Share{Studio: id, WeightPpm: 1000})
	}
	s.requestTimes[request.GetId()] = s.now
	s.sendCommand(&statepb.Command{Operation: &statepb.Command_CreateMix{CreateMix: request}}, messageBytes, func(bool) {})
}

// receiveEvent is called at the time at which the coordinator sends the event.
func (s *studio) receiveEvent(snapshot *apiv1.Mix) {
	spec := snapshot.GetSpec()
	mix := s.mixes[spec.GetNumber()]
	if mix == nil {
		mix = &liveMix{Membership: scheduler.Membership{Spec: spec, Layout: s.layout, MemberIndex: spec.FindMember(s.ID)}}
		s.mixes[spec.GetNumber()] = mix
	}
	previous, status := mix.sentStatus, snapshot.GetStatus()
	mix.sentStatus = status
	previousRole, role := mix.getRole(previous), mix.getRole(status)
	if previous.GetRound() == status.GetRound() && (role == previousRole || role == apiv1.MemberRole_MEMBER_ROLE_DELIVERED) &&
		previous.GetState() == status.GetState() || previousRole == skipped && role == skipped {
		return
	}
	isInline := s.deltaBytes[0] <= apiv1.MaxInlineBytes && previousRole != skipped && role != skipped
	sizeBytes := eventBytes
	if isInline {
		sizeBytes += s.countVersionBytes(mix, previous.GetVersion(), status.GetVersion())
	}
	s.scheduleEvent(s.computeArrival(&s.downlink, s.DownlinkKbps, sizeBytes), func() {
		if mix.status = status; isInline && mix.heldVersion == previous.GetVersion() {
			mix.heldVersion = status.GetVersion()
		}
		s.reconcileMix(mix)
		s.startDownload()
	})
}

func (m *liveMix) getRole(status *apiv1.MixStatus) apiv1.MemberRole {
	if status == nil {
		return apiv1.MemberRole_MEMBER_ROLE_UNSPECIFIED
	}
	return status.GetMembers()[m.MemberIndex].GetRole()
}

// countVersionBytes returns the size of the versions after heldVersion, up to lastVersion.
func (s *studio) countVersionBytes(mix *liveMix, heldVersion, lastVersion uint32) int {
	sizeBytes := int(min(lastVersion, s.roundCount)-min(heldVersion, s.roundCount)) * s.deltaBytes[0]
	if sizeBytes = min(sizeBytes, state.MaxTailLength*s.deltaBytes[0]); lastVersion >= s.roundCount {
		sizeBytes = min(sizeBytes, mergedUpdateRatio*s.deltaBytes[0])
	}
	if mix.MemberIndex == 0 && heldVersion <= s.roundCount && lastVersion > s.roundCount {
		sizeBytes += (len(mix.Spec.GetRequest().GetCohort()) - 1) * s.deltaBytes[1]
	}
	return sizeBytes + int(min(lastVersion-heldVersion, state.MaxTailLength))*receiptBytes
}

// startDownload fetches missing versions in the client's order.
func (s *studio) startDownload() {
	var next *liveMix
	for _, mix := range s.mixes {
		if mix.heldVersion < mix.status.GetVersion() && !mix.status.GetState().IsFinal() && !mix.isDownloading &&
			mix.getRole(mix.status) != skipped && (next == nil || s.isDownloadedBefore(mix, next)) {
			next = mix
		}
	}
	if next == nil || s.downloadCount == maxDownloadCount {
		return
	}
	lastVersion := next.status.GetVersion()
	next.isDownloading, s.downloadCount = true, s.downloadCount+1
	s.scheduleEvent(s.computeArrival(&s.uplink, s.UplinkKbps, messageBytes), func() {
		sizeBytes := messageBytes + s.countVersionBytes(next, next.heldVersion, lastVersion)
		s.scheduleEvent(s.computeArrival(&s.downlink, s.DownlinkKbps, sizeBytes), func() {
			next.isDownloading, s.downloadCount, next.heldVersion = false, s.downloadCount-1, lastVersion
			s.reconcileMix(next)
			s.startDownload()
		})
	})
}

func (s *studio) isDownloadedBefore(first, second *liveMix) bool {
	if (first.onWeights == nil) != (second.onWeights == nil) {
		return first.onWeights != nil
	}
	return first.Spec.GetNumber() < second.Spec.GetNumber()
}

func (s *studio) reconcileMix(mix *liveMix) {
	defer s.dispatchJobs()
	status := mix.status
	s.scheduler.SetForecast(mix.Spec.GetNumber(), mix.BuildForecast(status))
	role := status.GetMembers()[mix.MemberIndex].GetRole()
	isNeeded := role == apiv1.MemberRole_MEMBER_ROLE_EXPECTED || role == apiv1.MemberRole_MEMBER_ROLE_OPTIONAL ||
		status.GetHasFinishedRounds() && mix.MemberIndex == 0 && !status.GetState().IsFinal()
	if mix.job != nil && isNeeded && (mix.jobVersion == status.GetVersion() || mix.job.Phase == 1 &&
		!status.GetHasFinishedRounds()) {
		mix.checkWeights()
		return
	}
	if mix.job != nil {
		s.scheduler.Remove(mix.job)
	}
	if mix.job, mix.onWeights = nil, nil; !isNeeded {
		return
	}
	job, cpuSeconds := mix.NewRoundJob(status, status.GetVersion()), s.roundCPUSeconds
	if job.Phase == 1 {
		cpuSeconds = float64(job.MissedRoundCount) * s.missedRoundCPUSeconds
	}
	if status.GetHasFinishedRounds() {
		job = scheduler.NewGeneratorJob(&apiv1.Mix{Spec: mix.Spec, Status: status}, "")
		cpuSeconds = float64(job.PartnerCount) * s.partnerCPUSeconds
	}
	mix.job, mix.jobVersion, mix.remainingDuration = job, status.GetVersion(), clock.ConvertSeconds(cpuSeconds*s.ComputeSlowdown)
	if status.GetRound() > mix.skipRound && s.scheduler.ShouldSkip(job, s.now) {
		skip := s.scheduler.BuildSkip(job, status.GetRound(), s.now)
		mix.skipRound = skip.GetRound() + skip.GetRoundCount() - 1
		s.scheduler.SetSpeculative(job, true)
		command := &statepb.Command{Operation: &statepb.Command_Skip{Skip: skip}}
		s.sendCommand(command, 0, func(bool) { s.scheduler.SetSpeculative(job, false) })
	}
	mix.onWeights = func() { s.scheduler.QueueCompute(job, s.now) }
	mix.checkWeights()
}

func (m *liveMix) checkWeights() {
	if run := m.onWeights; run != nil && m.heldVersion >= m.status.GetVersion() {
		m.onWeights = nil
		run()
	}
}

func findLater(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}

func (s *studio) dispatchJobs() {
	computeJobs, uploadJobs := s.scheduler.Dispatch(s.now)
	for _, job := range computeJobs {
		s.runTask(s.mixes[job.Mix], job)
	}
	for _, job := range uploadJobs {
		mix := s.mixes[job.Mix]
		header := &apiv1.DeltaHeader{
			Mix: job.Mix, Round: mix.status.GetRound(), BaseVersion: mix.status.GetVersion(), Phase: job.Phase,
		}
		upload := &statepb.Upload{Header: header, Payload: s.payloads[job.Phase], Digest: model.Digest(s.payloads[job.Phase])}
		s.sendCommand(&statepb.Command{Operation: &statepb.Command_Upload{Upload: upload}},
			job.EstimatedDeltaBytes, func(isAccepted bool) {
				s.scheduler.FinishUpload(job, isAccepted, s.now)
				if !isAccepted && mix.job == job { // The round has closed, and the payload is valid for the next one.
					s.scheduler.QueueUpload(job, job.EstimatedDeltaBytes, s.now)
				}
			})
	}
}

func (s *studio) runTask(mix *liveMix, job *scheduler.Job) {
	duration := mix.remainingDuration
	if job.Kind != scheduler.KindRound {
		duration = min(duration, preemptionInterval)
	}
	s.scheduleEvent(s.now.Add(duration), func() {
		if mix.job != job {
			return
		}
		defer s.dispatchJobs()
		if mix.remainingDuration -= duration; mix.remainingDuration > 0 {
			if !s.scheduler.Preempt(job, s.now) {
				s.runTask(mix, job)
			}
			return
		}
		s.scheduler.FinishCompute(job, true, s.now)
		if job.Kind != scheduler.KindGenerator {
			s.scheduler.QueueUpload(job, job.EstimatedDeltaBytes, s.now)
			return
		}
		s.scheduler.Remove(job)
		s.durations = append(s.durations, s.now.Sub(s.requestTimes[mix.Spec.GetRequest().GetId()]).Seconds())
		request := &apiv1.CompleteMixRequest{Mix: job.Mix, Version: mix.jobVersion, MemberCount: uint32(job.PartnerCount + 1)}
		s.sendCommand(&statepb.Command{Operation: &statepb.Command_CompleteMix{CompleteMix: request}}, 0, func(bool) {})
	})
}
