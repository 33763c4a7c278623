# A deleted pair outside the sample was not held in another style

- **Found by** the model that designed the sample, as one of its limits.
- **Symptom.** In a studio that shares everything, such a pair entered another style if it was saved again under a new name.
- **Cause.** It had never been decoded, so only its name identified it.
- **Fix.** A studio with several styles fingerprints all pairs in idle time. A pair that is deleted before that holds the other shared styles' additions for 7 days.
- **Cost.** Idle decoding, which [was estimated](../lazy-import.md) at 450 CPU-seconds for 20,000 pairs, and those holds. A studio with one style decodes only its sample, as before.
- **Test.** `TestDeletedSparePairIsHeldElsewhereUnderAnotherName`.
