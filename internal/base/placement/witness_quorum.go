package placement

// ComputeWitnessQuorum returns how many other regions must mirror a home's log, so that every majority of
// regionCount regions has a copy. Outcomes in the logs depend on it, so it is part of the log format.
func ComputeWitnessQuorum(regionCount int) int { return max(1, (regionCount-1)/2) }

// GetWitnessQuorum is ComputeWitnessQuorum for the regions of t.
func (t *Topology) GetWitnessQuorum() int { return ComputeWitnessQuorum(len(t.regionNames)) }
