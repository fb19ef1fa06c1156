// Package knownissues has an expected-failure test for each bug under "Known issues" in README.md.
//
// A case reproduces its bug on real processes, and passes only on that bug's violation. When a bug is fixed,
// replace its case with an ordinary test, and delete its row in README.md.
package knownissues
