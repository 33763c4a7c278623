# The page said "Saved" for a withdrawal that it had dropped

pages/02 and pages/06, found by an independent tester (a model).

**Symptom.** Without a connection a save takes 5 s. A second style that was withdrawn meanwhile stayed shared under the first
one's "Saved". A refused description left the sharing changed, and the next save, like one after a lost reply, blamed someone
else.

**Cause.** A busy button ignores clicks, and the end of a save refilled the form. The policy's checkbox and an account's default
style dropped changes in the same way. The sharing and the description were two calls, and the form kept the tag from before its
own save.

**Fix.** The form and the style tabs are disabled during a save, an edit removes the earlier "Saved", and the message names the
style. A control that saves itself saves its latest value. An older status never replaces a newer one. `SetSharing` takes the
description and validates both parts first. The form adopts the tag of a status that shows what it sent.

**Test.** `TestSharingFormTakesNoEditThatASaveInProgressWouldDiscard`, `TestPolicyChangedDuringItsSaveIsSavedToo`,
`TestSharingFormSavesAllOrNothing`.

**Cost.** One optional field in the local API. Without a connection, the next edit waits 5 s. The two parts are two files, so a
disk error between them saves the sharing alone, and the error says so.
