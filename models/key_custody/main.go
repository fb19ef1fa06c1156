// Command key_custody exhaustively checks that the protocol of package keycustody loses no value and no key.
// journal/key-custody.md has the protocol, and what the model omits.
//
// An owner encrypts its personal files with a key that its two siblings and a foreign holder store. Every step is optional
// and none depends on time, which covers pauses, cuts and wrong clocks. A value or key counts as durable only on a disk,
// which covers a power loss in any state.
package main

import (
	"flag"
	"fmt"
	"log"
	"maps"
	"slices"
)

func main() {
	var m model
	flag.IntVar(&m.diskFaultLimit, "disk-faults", 2, "number of times that a holder's disk is wiped or replaced by an older copy, at most 2")
	flag.IntVar(&m.epochLimit, "epochs", 3, "highest epoch, at most 100")
	flag.StringVar((*string)(&m.mutation), "mut", "", fmt.Sprint("defect to plant, one of ", slices.Sorted(maps.Keys(violationByMutation))))
	flag.Parse()
	if m.diskFaultLimit > 2 || m.epochLimit > 100 || m.mutation != "" && violationByMutation[m.mutation] == "" {
		log.Fatal("-disk-faults, -epochs or -mut is out of range; see -help")
	}
	space := m.exploreStates()
	fmt.Printf("%d states, %d kinds of violation\n", len(space.States), len(space.Violations))
	for _, kind := range slices.Sorted(maps.Keys(space.Violations)) {
		fmt.Printf("%s: %s\n", kind, space.FormatTrace(space.Violations[kind], m.formatStep))
	}
}
