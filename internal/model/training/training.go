// Package training defines the boundary between a studio's agent and whatever trains for it: the built-in sketch model,
// a workstation on the LAN, an external trainer, or the synthetic load generator.
package training
