# A flipped bit in the home's roster undid a revocation

manual2/07, found by an independent tester (a model).

- **Symptom.** A restore preferred the damaged roster to an intact one of the same position, and the revoked key opened a session.
- **Cause.** Unlike the nodes' encrypted rosters, the home's had no checksum.
- **Fix.** The file ends with a CRC-32, as a field that earlier releases skip. A restore names a roster that fails it among the ignored ones.
- **Test.** `TestFlippedBitNeverChangesARoster`.
- **Cost.** 12 bytes. A roster of an earlier release has no checksum until the home stores its next one.
