// Command key_custody exhaustively checks a protocol that destroys the encryption key of an absent node. The server
// does not implement it. journal/key-custody.md has the protocol, and what the model omits.
//
// A region has three zones of one node each. An owner encrypts its personal files with a key that its two siblings
// and a foreign holder store. Every step is optional and none depends on time, which covers pauses, cuts and false
// suspicions. A value or key counts as durable only on a disk, which covers a power loss in any state.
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
	flag.IntVar(&m.ownerCount, "owners", 1, "number of zones that have a key, 1 or 2")
	flag.IntVar(&m.wipeLimit, "wipes", 2, "number of disks of holders that can be lost, at most 2, and 0 with -owners 2")
	flag.BoolVar(&m.hasOlderDisk, "older-disk", false, "one of those disks can be replaced by an older copy instead")
	flag.IntVar(&m.epochLimit, "epochs", 2, "number of readmissions of each owner, at most 100")
	flag.StringVar((*string)(&m.mutation), "mut", "", fmt.Sprint("defect to plant, one of ", slices.Sorted(maps.Keys(violationByMutation))))
	flag.Parse()
	if m.ownerCount < 1 || m.ownerCount > maxOwnerCount || m.wipeLimit > 2 || m.ownerCount > 1 && m.wipeLimit > 0 || m.epochLimit > 100 ||
		m.mutation != "" && violationByMutation[m.mutation] == "" {
		log.Fatal("-owners, -wipes, -epochs or -mut is out of range; see -help")
	}
	space := m.exploreStates()
	fmt.Printf("%d states, %d kinds of violation\n", len(space.States), len(space.Violations))
	for _, kind := range slices.Sorted(maps.Keys(space.Violations)) {
		fmt.Printf("%s: %s\n", kind, space.FormatTrace(space.Violations[kind], m.formatStep))
	}
}
