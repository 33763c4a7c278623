# A typed share replaced another typed one as the mix started

clients5/05, found by an independent tester (a model) in Firefox. It is what 195c6f4 left of clients4/09.

- **Symptom.** The fields showed 50 and a refused 40, and "Start mixing" started 25%, 50% and 25%. With 20, 50 and 50 typed, it started 20%, 30% and 50%.
- **Cause.** The click's blur rendered every field again, which cleared a refusal. A typed share that was not locked, because only one other was free, moved with the next one.
- **Fix.** A typed share is fixed while others are typed. A refused text stays in its field, and is tried again after each accepted one. A slider or a lock ends both.
- **Cost.** To change two typed shares against each other, both must be typed, or a slider moved.
- **Test.** `TestMixStartsWithEveryTypedShare`, in Chromium.
