package scheduler

// SlotClass is where a slot is. A higher class may run every job of a lower one.
type SlotClass int

const (
	// SlotRemote is in an external trainer, or in a worker that receives no real sketch.
	SlotRemote SlotClass = iota
	// SlotTrusted is in a worker that may receive real sketches.
	SlotTrusted
	// SlotTraining is a SlotTrusted with the memory for a one-time training.
	SlotTraining
	// SlotLocal is in the agent's process.
	SlotLocal
)

// slotCounts is by class.
type slotCounts [SlotLocal + 1]int

// AddSlots changes the number of slots of a pool's class by count, which may be negative.
func (s *Scheduler) AddSlots(pool string, class SlotClass, count int) {
	counts := s.slotCounts[pool]
	counts[class] += count
	s.slotCounts[pool] = counts
}

// SetTrainingClass selects the class, SlotLocal or SlotTraining, whose slots one-time trainings fill first.
func (s *Scheduler) SetTrainingClass(class SlotClass) { s.trainingClass = class }

// GetSlotClass returns the class of the slot that Dispatch has last given to the job.
func (j *Job) GetSlotClass() SlotClass { return j.slotClass }

// NewHelper returns a job that holds a further slot, of at least minSlotClass, for the task of j.
func (j *Job) NewHelper(minSlotClass SlotClass) *Job {
	return &Job{
		Kind: j.Kind, Mix: j.Mix, Requester: j.Requester, Designer: j.Designer, IsShared: j.IsShared, Pool: j.Pool, MinSlotClass: minSlotClass,
		RequestTime: j.RequestTime, IsAwaited: j.IsAwaited, IsFingerprinting: j.IsFingerprinting, isHelper: true,
	}
}

func (s *Scheduler) countSlots(pool string) (total int) {
	for _, count := range s.slotCounts[pool] {
		total += count
	}
	return total
}

func (s *Scheduler) countIdleSlots(pool string, class SlotClass) int {
	return s.slotCounts[pool][class] -
		s.countJobs(func(job *Job) bool { return job.stage == stageComputing && job.Pool == pool && job.slotClass == class })
}
