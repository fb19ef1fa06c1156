package sequencer

// HasReadyRecord reports whether the replica leads and has a record for its next batch. Further records then do not
// change GetNextDeadline.
func (s *Sequencer) HasReadyRecord() bool { return s.leader != nil && len(s.leader.ready) > 0 }
