package policymodel

import (
	"fmt"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/clock"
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
	isDownloading    bool
}

type liveMix struct {
	scheduler.Membership
	status *apiv1.MixStatus
	// heldVersion is the last version whose weights have arrived. onWeights runs once that is the status's version.
	heldVersion, inlineVersion uint32
	onWeights                  func()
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
	inlineBytes := 0
	for ; mix.inlineVersion < snapshot.GetStatus().GetVersion() && s.deltaBytes[0] <= apiv1.MaxInlineBytes; mix.inlineVersion++ {
		inlineBytes += s.getVersionBytes(mix, mix.inlineVersion)
	}
	inlineVersion := mix.inlineVersion
	s.scheduleEvent(s.computeArrival(&s.downlink, s.DownlinkKbps, eventBytes+inlineBytes), func() {
		mix.status, mix.heldVersion = snapshot.GetStatus(), max(mix.heldVersion, inlineVersion)
		s.reconcileMix(mix)
		s.startDownload()
	})
}

func (s *studio) getVersionBytes(mix *liveMix, baseVersion uint32) int {
	phase := s.layout.FindPhase(baseVersion)
	if s.layout.IsPerMember(phase) && mix.MemberIndex > 0 {
		return 0
	}
	return s.deltaBytes[phase]
}

// startDownload fetches the large versions one at a time, in the client's order.
func (s *studio) startDownload() {
	var next *liveMix
	for _, mix := range s.mixes {
		if mix.heldVersion < mix.status.GetVersion() && !mix.status.GetState().IsFinal() &&
			(next == nil || isDownloadedBefore(mix, next)) {
			next = mix
		}
	}
	if next == nil || s.isDownloading {
		return
	}
	s.isDownloading = true
	s.computeArrival(&s.downlink, s.DownlinkKbps, s.getVersionBytes(next, next.heldVersion))
	s.scheduleEvent(s.downlink.idleTime, func() {
		s.isDownloading = false
		next.heldVersion++
		s.reconcileMix(next)
		s.startDownload()
	})
}

func isDownloadedBefore(first, second *liveMix) bool {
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
	if role == apiv1.MemberRole_MEMBER_ROLE_EXPECTED && mix.skipRound != status.GetRound() && s.scheduler.ShouldSkip(job, s.now) {
		mix.skipRound = status.GetRound()
		s.scheduler.SetSpeculative(job, true)
		skip := &statepb.Command_Skip{Skip: &apiv1.Skip{Mix: job.Mix, Round: status.GetRound()}}
		s.sendCommand(&statepb.Command{Operation: skip}, 0, func(isGranted bool) { s.scheduler.SetSpeculative(job, isGranted) })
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
