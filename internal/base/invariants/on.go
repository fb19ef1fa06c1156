//go:build invariants

package invariants

// Enabled is set under the build tag "invariants".
const Enabled = true
