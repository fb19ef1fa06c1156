package raftlog

// ScanLog calls visit for each stored entry of a group, committed or not, and returns the snapshot that
// precedes them. The group need not be started.
func (s *Store) ScanLog(id GroupID, visit func(Entry) error) (Snapshot, error) {
	log := s.logs[s.findLog(id)]
	for index := log.snapshot.Index + 1; index <= log.getLastIndex(); index++ {
		entry, err := log.readEntry(index)
		if err == nil {
			err = visit(splitEntry(entry))
		}
		if err != nil {
			return Snapshot{}, err
		}
	}
	return log.snapshot, nil
}
