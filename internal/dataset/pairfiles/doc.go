// Package pairfiles finds the pairs in a data set's directory: it matches photos with sketches, applies the declared sides and
// the style definitions, and loads the pairs of a style.
package pairfiles
