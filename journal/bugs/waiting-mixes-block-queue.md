# Waiting mixes blocked a queued mix of idle studios

rounds/04. Found by an independent tester (a model).

**How it showed.** With 100 mixes waiting for an offline studio, a mix with another partner stayed queued, because that partner
had once missed a deadline.

**Cause.** A mix overtook waiting ones only if no needed member was stalled. Only a delivery ends a stall, and a queued mix asks
for none.

**Fix.** From feature level 3, an online member counts as available for that prediction, the requester included, until the limit
of mixes waits for it. The started mix asks it for a delta.

**Test.** The script `queue_stall` of `TestScripts`.

**Cost.** Up to the limit of mixes may start and wait for a studio that is really stalled.
