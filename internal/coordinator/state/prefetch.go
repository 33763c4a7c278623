package state

import "github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"

// prefetchCount mixes of about 2 KB each fit the first-level cache.
const prefetchCount = 16

// prefetchMixes loads the mixes that commands upload to into the processor's cache, and changes no state. A mix is about
// 25 linked objects, whose cache misses a command would take in series. Here those of different mixes overlap, because
// each loop follows one level of pointers.
func (t *transaction) prefetchMixes(commands []*statepb.Command) {
	mixes, sum := make([]*mixEntry, 0, prefetchCount), uint64(0)
	// Other cores have decoded the commands.
	for _, command := range commands {
		if upload := command.GetUpload(); len(upload.GetDigest()) > 0 && command.Studio != "" {
			sum += upload.GetHeader().GetMix() + uint64(upload.Digest[0]+command.Studio[0])
		}
	}
	for _, command := range commands {
		if mix := t.liveMixes[command.GetUpload().GetHeader().GetMix()]; mix != nil {
			mixes = append(mixes, mix)
		}
	}
	for _, mix := range mixes {
		sum += mix.idleUntilMs + mix.LastCommitMs + uint64(len(mix.Slots)+len(mix.RecentNorms))
	}
	for _, mix := range mixes {
		sum += uint64(mix.Status.Round+mix.Spec.Request.BudgetBytes) + uint64(len(mix.Status.Members)+len(mix.Usage.GetComputeMs()))
	}
	for _, mix := range mixes {
		for index, member := range mix.studios {
			sum += mix.Slots[index].ExpectedSinceMs + uint64(mix.Status.Members[index].Role) + uint64(member.Studio.BacklogMs)
			sum += uint64(len(mix.Slots[index].Digest) + len(mix.Status.Members[index].PauseReason) + len(member.Studio.Id))
		}
		for index, record := range mix.MemberRecords {
			sum += record.AbsentMs + mix.Usage.ComputeMs[index] + mix.Usage.AcceptedBytes[index]
		}
	}
	t.prefetchSum = sum
}

// allocateMessages returns count empty messages that are adjacent in memory.
func allocateMessages[Message any](count int) []*Message {
	messages, pointers := make([]Message, count), make([]*Message, count)
	for index := range messages {
		pointers[index] = &messages[index]
	}
	return pointers
}
