# A second outage restarted a cancelled upload at byte 0

review-sixth/03, a regression from 069aa2f, which undid the fix of review-second/04. Found by an independent tester (a model).

- **Symptom.** The link failed during a body, and again just after the client had reconnected. The round took 707,000 to 715,000 bytes
  for a delta of about 380,000.
- **Cause.** The client kept the address of the node with the partial body only while an upload was in progress. Since 069aa2f, the agent
  cancels its uploads at a disconnect and repeats them after the next comparison of its consent, so none was in progress at the second outage.
- **Fix.** The client also keeps the address if its last large upload was cancelled, for the same 3 connections. The same rounds take
  417,000 to 420,000 bytes. Uploads still wait for the comparison.
- **Test.** `TestCancelledUploadResumesOnItsNodeAfterASecondFault` failed in 10 of 10 runs without the fix.
- **Cost.** After a cancelled upload that is never repeated, the client may dial that node up to 3 more times for no gain.
- **Failed attempt.** The test first reset the connection only after the cancelled call had returned. With the race detector, that call
  often returned only at the silence timeout, and another node then answered promptly, which was then an open case of K6. The test now cancels
  and resets together. Why a cancelled call can wait that long on a silent connection was not examined.
