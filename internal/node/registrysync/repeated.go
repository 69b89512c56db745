package registrysync

import "github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"

// An outage extends one epoch with up to hundreds of entries, which a returning keyper must fetch before it can
// release their rounds. With 64 keypers the epoch is over nine tenths of an entry, so a response has it only once.

// omitRepeatedEpochs removes the epoch from each entry that extends the epoch of the entry before it.
func omitRepeatedEpochs(entries []*peerpb.ScheduleEntry) {
	for index := 1; index < len(entries); index++ {
		if entries[index].GetAssignment().GetEpoch() == entries[index-1].GetAssignment().GetEpoch() {
			entries[index].Epoch = nil
		}
	}
}

// restoreRepeatedEpochs undoes omitRepeatedEpochs. Each entry is still verified as a whole afterwards.
func restoreRepeatedEpochs(entries []*peerpb.ScheduleEntry) {
	for index := 1; index < len(entries); index++ {
		if entries[index].GetEpoch() == nil {
			entries[index].Epoch = entries[index-1].GetEpoch()
		}
	}
}
