package sim

import (
	"math/rand/v2"

	"github.com/domicile-db/domicile/internal/base/cadence"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// startCadence returns the controller for this run of the node, or nil unless Options.VariesCadence is set.
func (n *node) startCadence() *cadence.Controller {
	if !n.simulation.options.VariesCadence {
		return nil
	}
	controller, random := &cadence.Controller{}, rand.New(rand.NewPCG(n.simulation.options.Seed, uint64(n.id)))
	var observe func(txn.Time)
	observe = func(txn.Time) {
		// The square favors the short intervals, which no other run has.
		uniform := random.Float64()
		controller.Observe(uniform * uniform)
		n.schedule(cadence.SampleInterval, observe)
	}
	n.schedule(0, observe)
	return controller
}
