// Package e2e holds the tests that drive clusters of real processes through the PostgreSQL protocol.
package e2e
