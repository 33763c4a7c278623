// Package api holds the protobuf schema of sketchmix. The generated code is in the subpackage v1.
package api

//go:generate buf generate .. --template ../buf.gen.yaml --output ..
