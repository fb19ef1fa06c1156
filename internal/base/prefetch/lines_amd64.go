package prefetch

// prefetchLines is in assembly, because only the runtime may use the compiler's prefetch intrinsic.
func prefetchLines(start, end uintptr)
