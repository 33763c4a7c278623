# A payload that 1dd2685 had stored was uploaded after its pairs were deleted (consent/32)

- **Found by** an independent tester (a model).
- **Symptom.** After an upgrade and a deletion of pairs, the head that the old agent had computed was uploaded.
- **Cause.** The migration copies stored payloads, which have no sources, and an empty list of sources counted as valid.
- **Fix.** `deliverPayload` computes a stored payload again unless it has sources. This also covers stores that 178d49d has migrated.
  That migration copies no training state, so nothing else lacks sources.
- **Test.** `TestStoredPayloadWithoutSourcesIsComputedAgain`.
- **Cost.** One task per live mix is repeated after an upgrade from 1dd2685.
