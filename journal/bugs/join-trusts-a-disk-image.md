# A join took a disk image for the acting home

operator5/03, 07 and 08 and clients5/02, found by two independent testers (models). The used invitation was a lead from the code.

- **How it showed.** A machine was lost, and an older copy of its home joined, with or without a restore before or after. The stolen
  disk's owner token downloaded the new key. Designers' tokens, workers and the LAN key stayed valid, as did the token of a removed account
  in an image of 1dd2685. Pairs that were held after the image reached a partner. With the used invitation, the join reported success
  and kept the lost machine's key.
- **Cause.** The join ended tokens and checked the published pairs only if it found the marker of a restore into an empty home. A copy
  leaves no marker, and nothing in a home or at the coordinator can tell it from the original.
- **Fix.** Every join that stores another key treats the home as such a copy: it ends the tokens, sessions, workers and LAN key, and stores the
  published revisions. It refuses beside a running agent before it uses the invitation. A join with an unchanged key fails once the home
  has tokens again, so a successful join leaves no earlier token. A restore also takes a common enrollment key as evidence that
  the home is an image, so an image of 1dd2685 that has joined keeps no model that the backup has disabled.
- **Rejected.** A marker from a restore of unknown order misses a join before the restore or without one. A comparison with the
  studio's present key misses the usual image, which has that key. Deleting the enrollment key after a join does not reach the releases' homes.
- **Cost.** A home that was never copied pays too, after a revocation, a removal or a new authority. Its owner must stop the agent, issue
  the tokens and workers again, and repeat `studio share` for a style whose pairs differ from the coordinator's record. A script that repeats a
  finished join fails once the agent has run. A damaged `accounts.json` stops the join until it is restored or moved away.
- **Limits.** An agent that starts in the copy before the join acts as the studio, which is the known issue lost-holds.
  For a copy that repeats its join, see copy-repeats-its-join.md.
- **Tests.** `TestJoinInADiskImageEndsTheLostMachinesAccessInEveryOrder` and `TestImageWithoutASealingKeyThatHasJoinedKeepsNoDisabledModel`.
  `TestJoinAfterARestoreEndsTheLostMachinesTokens` required a second join to keep the tokens, and now requires its refusal beside the
  agent. Two other tests now stop the agent before a join. The testers' five cases fail before the fix and pass after it.
