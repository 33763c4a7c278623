// Package compatibility holds only tests: each archive in testdata is a consortium's data as one release wrote it, and
// every later release must open all of it and continue its unfinished mix. docs/formats.md says how to add one.
package compatibility
