// Package importing converts one image file to a photo or a sketch at model size, in this process or on a worker, and caches the
// result.
package importing
