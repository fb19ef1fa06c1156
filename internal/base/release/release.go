// Package release identifies the running build.
package release

import (
	"runtime/debug"
	"sync"
)

// GetVersion returns the module version that the Go toolchain derived from the repository: a tag such as
// v1.2.0, or else a pseudo-version with the commit. It is "devel" for a build outside a repository.
var GetVersion = sync.OnceValue(func() string {
	if info, isKnown := debug.ReadBuildInfo(); isKnown && info.Main.Version != "" && info.Main.Version != "(devel)" {
		return info.Main.Version
	}
	return "devel"
})
