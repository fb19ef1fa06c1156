// Package knownissues has an expected-failure test for each bug in docs/known-issues.md.
//
// A case reproduces its bug, and passes only on that bug's violation. It uses real processes unless they cannot show the bug
// quickly and reliably. When a bug is fixed, replace its case with an ordinary test, and delete its row in docs/known-issues.md.
package knownissues
