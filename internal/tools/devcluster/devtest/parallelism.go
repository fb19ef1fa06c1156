package devtest

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
)

const (
	// coresPerTest allows for a cluster of about eight processes, under load.
	coresPerTest = 2
	// More clusters than maxParallelTestCount saturate one disk, and starve each other whenever a hypervisor withholds
	// CPU time. See journal/test-load.md.
	minParallelTestCount, maxParallelTestCount = 2, 10
)

// RunTests is the TestMain of a package whose parallel tests each start a cluster. It lowers the default of -parallel, which
// is one test for each core.
func RunTests(m *testing.M) {
	testCount := min(max(runtime.GOMAXPROCS(0)/coresPerTest, minParallelTestCount), maxParallelTestCount)
	// m.Run parses the command line afterwards, so an explicit -parallel wins.
	if err := flag.Set("test.parallel", strconv.Itoa(testCount)); err != nil {
		panic(err)
	}
	m.Run()
}
