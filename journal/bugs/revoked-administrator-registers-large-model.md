# A revoked administrator's large model was registered

review-state/01, found by an independent tester (a model). A follower's links stalled during the last piece of a model above 256 KiB.
The administrator's certificate was revoked meanwhile, and the model was registered afterwards.

`proposeModelInPieces` copied the administrator into each piece, but not the revocation sequence that `Apply` compares. It now copies
both. `TestLargeModelIsRefusedIfTheRevocationsChangedAfterItsCheck` shows it. The cost: any revocation during a registration refuses
its next piece with a retry hint, and the repeated request continues from there.
