package sequencer

import "github.com/domicile-db/domicile/internal/base/txn"

// GetScheduledEra returns the highest era that ScheduleEras has told the log to enter, or 0.
func (s *Sequencer) GetScheduledEra() txn.Era { return s.eras.findEra(txn.NoDeadline) }
