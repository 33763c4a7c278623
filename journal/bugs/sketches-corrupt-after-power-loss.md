# Reported sketches were corrupt after a power loss

power/03, found by an independent tester (a model).

**Symptom.** 20 of 20 new sketches were invalid, and `draw` then refused to replace them.

**Cause.** They were written in place, without a sync.

**Fix.** Each is written to a temporary file, synced and renamed, in durably created directories.

**Test.** `TestSketchIsNeverWrittenUnderItsFinalName`. Only the finder's script, on a loop device, shows the syncs.

**Cost.** Two syncs per sketch.
