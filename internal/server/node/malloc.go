package node

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
static void trim_heap(void) { malloc_trim(0); }
// Each thread would get an arena, up to eight for each core, and each arena keeps a free top that malloc_trim does not
// release. glibc fixes the limit once it has a few arenas, so this must precede the threads of the Go runtime.
__attribute__((constructor)) static void limit_arenas(void) { mallopt(M_ARENA_MAX, 8); }
#else
static void trim_heap(void) {}
#endif
*/
import "C"

// trimCHeap returns the free pages of the C allocator to the kernel. Pebble allocates its block cache there from many
// threads, and each of glibc's arenas would otherwise keep its own peak.
func trimCHeap() { C.trim_heap() }
