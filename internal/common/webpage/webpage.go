// Package webpage holds what the designer's page and the administrator's dashboard share: the serving of embedded
// files, the security headers, and the ES modules under /modules/.
package webpage

import (
	"embed"
	"io/fs"
	"net/http"
	"strings"
)

//go:embed modules
var moduleFiles embed.FS

// contentSecurityPolicy allows no request to another origin and no inline code. With Trusted Types and no policy, the
// browser also refuses to parse any string as markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; " +
	"img-src 'self' data: blob:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types 'none'; connect-src 'self'"

// NewServeMux returns a mux that serves the directory "static" of files at /, and the shared modules at /modules/.
func NewServeMux(files embed.FS) *http.ServeMux {
	staticFiles, _ := fs.Sub(files, "static") // cannot fail for a valid name
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(staticFiles))
	mux.Handle("GET /modules/", http.FileServerFS(moduleFiles))
	return mux
}

// AddSecurityHeaders returns next with the headers that confine a page to its own origin, and its calls also to otherOrigins.
func AddSecurityHeaders(next http.Handler, otherOrigins ...string) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", strings.Join(append([]string{contentSecurityPolicy}, otherOrigins...), " "))
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(writer, request)
	})
}
