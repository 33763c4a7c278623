// Package privacy holds only tests: the audit of what a coordinator receives and stores, and the experiment that measures
// what a studio's deltas reveal. docs/security.md has the results.
package privacy
