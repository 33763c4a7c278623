package compute

// This file bounds the memory of concurrent requests of workers and external trainers.

import (
	"io"
	"net/http"

	"golang.org/x/sync/semaphore"
)

const (
	// bodyBudgetBytes admits two requests of the largest size, so that one stalled sender blocks no other.
	bodyBudgetBytes = 2 * maxResultBytes
	// unbudgetedBodyBytes is the part of a body that is read without waiting.
	unbudgetedBodyBytes = 8 << 20
)

// queueLargeBodies makes a request wait for budget after unbudgetedBodyBytes of its body. One without a Content-Length counts as
// maxResultBytes.
func queueLargeBodies(budget *semaphore.Weighted, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body := &budgetedBody{ReadCloser: request.Body, request: request, budget: budget}
		defer func() { budget.Release(body.acquiredBytes) }()
		copied := request.WithContext(request.Context()) // The server inspects the body of the original.
		copied.Body = body
		next.ServeHTTP(writer, copied)
	})
}

type budgetedBody struct {
	io.ReadCloser
	request                  *http.Request
	budget                   *semaphore.Weighted
	readBytes, acquiredBytes int64
}

func (b *budgetedBody) Read(buffer []byte) (int, error) {
	if b.readBytes > unbudgetedBodyBytes && b.acquiredBytes == 0 {
		sizeBytes := b.request.ContentLength
		if sizeBytes <= 0 || sizeBytes > maxResultBytes {
			sizeBytes = maxResultBytes
		}
		if err := b.budget.Acquire(b.request.Context(), sizeBytes); err != nil {
			return 0, err
		}
		b.acquiredBytes = sizeBytes
	}
	count, err := b.ReadCloser.Read(buffer)
	b.readBytes += int64(count)
	return count, err
}
