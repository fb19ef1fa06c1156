package node

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
static void trim_heap(void) { malloc_trim(0); }
#else
static void trim_heap(void) {}
#endif
*/
import "C"

// trimCHeap returns the free pages of the C allocator to the kernel. Pebble allocates its block cache there from many
// threads, and each of glibc's arenas would otherwise keep its own peak.
func trimCHeap() { C.trim_heap() }
