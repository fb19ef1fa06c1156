package clusterid

import (
	"errors"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/server/membership"
)

// ErrAbandonedDisk reports that a recovery of the process's region has continued without its data directory.
var ErrAbandonedDisk = errors.New("a recovery has abandoned this data directory")

// mergeGenerations adds received to s.generations. If that has a generation of the own region in which this disk took
// no part, it sets s.abandoningGeneration instead, so that the peers keep refusing the process.
func (s *survey) mergeGenerations(received membership.GenerationState) {
	region := s.self.Region
	merged := s.generations.Current.Merge(received.Current)
	if merged[region] > s.generations.Current[region] && !slices.Contains(s.generations.Prepared, merged[region]) && !s.own.IsProvisional && s.hasData() {
		s.abandoningGeneration = merged[region]
	}
	if s.abandoningGeneration != 0 {
		return
	}
	prepared := slices.DeleteFunc(slices.Concat(s.generations.Prepared, received.Prepared), func(g membership.Generation) bool { return g <= merged[region] })
	s.generations = membership.GenerationState{Current: merged, Prepared: prepared}
}

// MergeGenerations is the argument of membership.RegisterGenerationHandler.
func (a *Agent) MergeGenerations(received membership.GenerationState) (merged membership.GenerationState, _ error) {
	err := a.updateSurvey(func(s *survey) {
		if s.own.IsProvisional {
			// An empty disk gets the generations together with the ID to which they belong.
			received.Current = nil
		}
		s.mergeGenerations(received)
		merged = s.generations
	})
	return merged, err
}

// IsAbandoned reports whether Run returns ErrAbandonedDisk.
func (a *Agent) IsAbandoned() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.checkAbandoned() != nil
}

func (a *Agent) checkAbandoned() error {
	if a.survey.abandoningGeneration == 0 {
		return nil
	}
	return fmt.Errorf("%w: region %s continued without %s at %s, and it may hold the only copy of the lost commits; "+
		"keep it for 'domicile salvage', and start this node on an empty data directory",
		ErrAbandonedDisk, a.config.Self.Region, a.config.DataDirectory, a.survey.abandoningGeneration)
}

// GetGeneration returns the newest generation of the process's region.
func (a *Agent) GetGeneration() membership.Generation {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.survey.generations.Current[a.survey.self.Region]
}
