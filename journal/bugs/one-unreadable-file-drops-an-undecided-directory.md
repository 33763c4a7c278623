# One added unreadable file removed the pairs of its directory

review6-files/03, found by an independent tester (a model). It is a regression of 954615a.

- **Symptom.** A pix2pix directory had 30 imported pairs with undecided content. An added pair with an unreadable sketch removed all 30, and the style was trained again.
- **Cause.** After any read error, `contradictsPhotoSide` required the other pairs to decide the sides.
- **Fix.** If the readable pairs are the majority or a full sample, the directory is judged as if the unreadable ones were absent. If one of those becomes readable during the import, the import fails and is retried.
- **Not chosen.** Accepting only a full sample: a directory of fewer than 15 pairs would keep the bug.
- **Cost.** A directory that only its unreadable pairs would show to be opposite is used, as it would be without those files.
- **Test.** `TestUnreadablePairLeavesTheOtherPairsOfAnUndecidedDirectory`.
