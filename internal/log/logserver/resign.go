package logserver

// Resign calls raftlog.Group.Resign on every replica, and reports whether all have finished.
func (r *Runner) Resign() bool {
	r.serverMutex.Lock()
	defer r.serverMutex.Unlock()
	hasFinished := true
	for _, replica := range r.server.replicas {
		hasFinished = replica.log.Resign() && hasFinished
	}
	r.requestPass()
	return hasFinished
}

// CountLeaders returns the number of groups that this node leads.
func (s Status) CountLeaders() (count int) {
	for _, replica := range s.Replicas {
		if replica.IsLeader {
			count++
		}
	}
	return count
}
