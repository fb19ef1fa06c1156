package main

import (
	"os"
	"runtime"
	"runtime/debug"
)

const (
	// The collector uses every idle processor, which takes CPU time from servers on the same machine.
	minGeneratorProcessorCount, ratePerGeneratorProcessor = 2, 1250
	// Each collection scans the whole history, and delays the operations that are due meanwhile.
	generatorGCPercent = 1000
)

// tuneRuntimeOnStart makes the run set GOMAXPROCS and GOGC, unless the environment sets them.
func (b *benchFlags) tuneRuntimeOnStart() (restore func()) {
	processorCount := runtime.GOMAXPROCS(0)
	restoreCollector := func() {}
	b.options.OnStart = func() {
		runtime.GC()
		if os.Getenv("GOGC") == "" {
			previousPercent := debug.SetGCPercent(generatorGCPercent)
			restoreCollector = func() { debug.SetGCPercent(previousPercent) }
		}
		if os.Getenv("GOMAXPROCS") == "" {
			runtime.GOMAXPROCS(min(processorCount, minGeneratorProcessorCount+int(b.options.Rate/ratePerGeneratorProcessor)))
		}
	}
	return func() {
		restoreCollector()
		runtime.GOMAXPROCS(processorCount)
	}
}
