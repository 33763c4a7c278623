# A deeply nested consent stopped every node

rounds/03 = review/03 (K17). Found by an independent tester (a model).

**How it showed.** `SetSharing` or `Enroll` with a consent of 9,999 nested messages made every node exit, and again at each
restart.

**Cause.** The request decoded within the limit of 10,000 levels, but the command around it did not. An entry that did not decode
was fatal.

**Fix.** `EncodeCommand`, through which every call proposes, drops the ignored levels and all unknown fields, and refuses a
command that does not decode within 16 levels. `DecodeCommand` allows 20,000 levels, so a log with such an entry replays; 1dd2685
applied that `Enroll`, so refusing it would change an old log. Any other entry that does not decode is refused on every node. An
unknown operation still stops the node.

**Test.** `encoding_test.go` in the state package.

**Cost.** A command other than an upload is decoded and encoded once more before its proposal.
