// Package upgrade holds only tests, which run the coordinator of an earlier commit and the present one as processes: a
// rolling upgrade under load, and the data directories in testdata, each of which a node left when it was killed.
package upgrade
