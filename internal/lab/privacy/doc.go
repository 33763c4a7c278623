// Package privacy holds only tests: the audit of what a coordinator receives and stores. docs/leakage.md describes it.
package privacy
