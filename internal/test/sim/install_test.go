package sim_test

import (
	"testing"

	"github.com/domicile-db/domicile/internal/test/sim"
)

func TestPlantedInstallationDefectsAreCaught(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		defect   sim.Defect
		expected string
	}{
		"InstallUnderPlaceholder": {sim.InstallUnderPlaceholder, "serial execution|diverged"},
		"InstallUnderSpanWriter":  {sim.InstallUnderSpanWriter, "serial execution|diverged"},
		"InstallWithoutOutcome":   {sim.InstallWithoutOutcome, "status of record"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireFailingSeed(t, test.expected, func(seed uint64) sim.Options {
				options := deriveResolverOptions(seed)
				options.Defect = test.defect
				return options
			})
		})
	}
}
