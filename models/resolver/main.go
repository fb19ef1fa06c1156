// Command resolver checks write sets, repairs and verdicts against serial execution, on seeded random histories of two
// homes. docs/architecture.md and journal/resolver.md have the rules.
//
// The histories have few keys and a coarse clock, so conflicts and equal times are frequent. They include bounded adds,
// range writes, eras, changes of leader and aborts by the commit rule. Personal values and lost batches are omitted.
package main

import (
	"flag"
	"fmt"
	"log"
	"slices"
)

func main() {
	seedCount := flag.Uint64("seeds", 100, "number of histories")
	planted := flag.String("mut", "", fmt.Sprint("defect to plant, one of ", mutations))
	flag.Parse()
	if *planted != "" && !slices.Contains(mutations, mutation(*planted)) {
		log.Fatalf("-mut %q is not one of %v", *planted, mutations)
	}
	counts, err := checkHistories(*seedCount, mutation(*planted))
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%+v\n", counts)
}
