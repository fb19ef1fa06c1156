//go:build !invariants

// Package invariants selects the checks that are too costly for a server. The build tag "invariants" turns them on.
package invariants

// Enabled is set under the build tag "invariants".
const Enabled = false
