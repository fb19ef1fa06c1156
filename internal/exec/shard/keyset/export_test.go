package keyset

// CountRuns returns the number of sorted runs.
func (s *Set) CountRuns() int { return len(s.runs) }
