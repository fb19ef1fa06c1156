package node

import (
	"context"
	"fmt"
	"net"
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"

	"github.com/domicile-db/domicile/internal/base/memory"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/server/config"
)

const (
	// The shares of a node's memory. The Go heap contains the row cache and half of the storage cache.
	rowCachePercent, storageCachePercent, heapPercent = 40, 20, 75
	// The sessions of a process hold at most sessionPercent together, or minSessionBytes, which a COPY of 64 MiB needs.
	sessionPercent, minSessionBytes = 50, 512 << 20
	// runtimePercent is the share at which the collector runs whatever its pace, which lags behind a sudden growth.
	// Beyond it, the heap may grow by only pressureGCPercent.
	runtimePercent, pressureGCPercent = 90, 10
	// runtimeOverheadBytes allows for the metadata of the runtime.
	runtimeOverheadBytes = 32 << 20
	// The heap may grow by minGCPercent between collections even if that exceeds its share.
	minGCPercent, maxGCPercent = 25, 200
	pacingInterval             = 250 * time.Millisecond
	yieldInterval              = 100 * time.Millisecond
	deletionScanInterval       = 100 * time.Millisecond
	trimInterval               = time.Second
	// maxHugePageBytes keeps the reservation within what the kernel lets a process overcommit.
	maxHugePageBytes = 16 << 30
)

// memoryBudget is the memory that a node aims to use, in bytes.
type memoryBudget int64

func findMemoryBudget(cluster *config.Cluster, own config.Node) memoryBudget {
	if cluster.MemoryMiB != 0 {
		return memoryBudget(cluster.MemoryMiB) << 20
	}
	available, _ := memlimit.FromSystem()
	if limit, err := memlimit.FromCgroup(); err == nil {
		available = min(available, limit)
	}
	ownHost, _, _ := net.SplitHostPort(own.PeerAddress)
	var nodeCount uint64
	for _, other := range cluster.Nodes {
		if host, _, _ := net.SplitHostPort(other.PeerAddress); host == ownHost {
			nodeCount++
		}
	}
	return memoryBudget(max(available/2/nodeCount, config.MinMemoryMiB<<20))
}

func (b memoryBudget) getShare(percent int64) int64 { return int64(b) * percent / 100 }

func (b memoryBudget) newSessionPool() *memory.Pool {
	return memory.NewPool(max(b.getShare(sessionPercent), minSessionBytes))
}

func (n *node) yieldRowCache(txn.Time) {
	n.executor.Update(func(x *executor.Executor, _ txn.Time) {
		x.YieldCache(int(n.gateway.Memory.GetUsedBytes()) + n.gateway.Engine.GetReplayCompileBytes())
	})
}

// paceCollector lets the heap grow to its share between two collections, unless the environment sets GOGC.
// A fixed limit would make the collector run without pause while a large transaction exceeds it.
func (b memoryBudget) paceCollector(ctx context.Context) error {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	samples, current := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}}, 0
	return tickUntilDone(ctx, pacingInterval, func(txn.Time) {
		runtimemetrics.Read(samples)
		live := max(int64(samples[0].Value.Uint64()), 1)
		if os.Getenv("GOMEMLIMIT") == "" {
			overhead := int64(samples[1].Value.Uint64()+samples[2].Value.Uint64()) + runtimeOverheadBytes
			debug.SetMemoryLimit(max(b.getShare(runtimePercent), live*(100+pressureGCPercent)/100+overhead))
		}
		if percent := int(min(max(100*(b.getShare(heapPercent)-live)/live, minGCPercent), maxGCPercent)); percent != current {
			debug.SetGCPercent(percent)
			current = percent
		}
	})
}

// trimAllocator frees the unused memory of the C allocator while the process exceeds its budget.
func (b memoryBudget) trimAllocator(ctx context.Context) error {
	return tickUntilDone(ctx, trimInterval, func(txn.Time) {
		if readResidentBytes() > int64(b) {
			trimCHeap()
		}
	})
}

// readResidentBytes returns the resident size of the process, or 0 if the kernel does not report it.
func readResidentBytes() int64 {
	var mappedPageCount, residentPageCount int64
	statistics, _ := os.ReadFile("/proc/self/statm")
	_, _ = fmt.Sscan(string(statistics), &mappedPageCount, &residentPageCount)
	return residentPageCount * int64(os.Getpagesize())
}

// adviseHugePages asks the kernel to back the next byteCount bytes of the Go heap with huge pages.
// Rows and versions are read at random, so with small pages most accesses also miss the TLB. The
// runtime never gives this advice itself, but it reuses the addresses of a freed object, and they keep
// it. No memory is touched here, and a kernel without huge pages just refuses.
func adviseHugePages(byteCount int64) {
	// The runtime zeroes all of an object that begins in pages that were used before. That is at most the first few chunks.
	const chunkBytes = 16 << 20
	chunks := make([][]byte, byteCount/chunkBytes)
	for i := range chunks {
		chunks[i] = make([]byte, chunkBytes)
		_ = unix.Madvise(chunks[i], unix.MADV_HUGEPAGE)
	}
	clear(chunks)
	runtime.GC()
}
