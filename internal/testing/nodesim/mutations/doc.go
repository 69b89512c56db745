// Package mutations measures how well the node simulation finds bugs. Its tests undo fixes of
// journal/bugs, which testdata/mutations.toml lists, and count the random seeds that then fail.
package mutations
