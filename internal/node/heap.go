package node

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// maxHugePageBytes keeps the reservation within what the kernel lets a process overcommit.
const maxHugePageBytes = 2 << 30

// adviseHugePages asks the kernel to back the next byteCount bytes of the Go heap with huge pages.
// Rows and versions are read at random, so with small pages most accesses also miss the TLB. The
// runtime never gives this advice itself, but it reuses the addresses of a freed object, and they keep
// it. No memory is touched here, and a kernel without huge pages just refuses.
func adviseHugePages(byteCount int64) {
	_ = unix.Madvise(make([]byte, byteCount), unix.MADV_HUGEPAGE)
	runtime.GC()
}
