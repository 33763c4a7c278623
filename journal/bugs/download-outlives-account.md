# A download continued after its account was removed

review-agent/04, found by an independent tester (a model).

**Symptom.** A token that had read 1 KB of a photo received the rest after a reset or removal.

**Cause.** `http.ServeFile` ignores the cancelled context.

**Fix.** Each write of a download checks the token.

**Test.** `TestDownloadStopsWithItsToken` covers the writer, and the finder's script the whole path.
