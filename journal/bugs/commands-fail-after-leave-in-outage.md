# After a studio had left, its owner's commands failed during an outage

review5-home/04, found by an independent tester (a model). A regression of 7eb587d, which 4f935ab made permanent.

- **How it showed.** After `studio leave` and with the node stopped, `pause`, `resume`, `describe` and `share none` exited with 1, because another
  agent might act for the studio. They exited with 0 while the node ran.
- **Cause.** `checkInForce` exempted a removal only in the coordinator's live answer. The session's last answer counted as any other refusal.
- **Fix.** A removal stays a problem in the status, but is no refusal in memory or in the store. Once another home has joined, the coordinator's
  answer is a refusal again.
- **Limit.** An agent that has had no answer since that join cannot know of it, like any agent that was never refused.
- **Test.** `TestRemovedStudioDecidesOfflineUnlessAnotherHomeJoined`. `TestDecisionsOfARemovedStudioSucceedUntilAnotherHomeJoins`
  now waits for the removal in the status, with the same assertions.
