# `verify` reported a fork beside an agent of 178d49d (load2/04)

Found by an independent tester (a model), on separate processes.

- **Symptom.** With an upgraded requester and a partner that still ran 178d49d, a correct history had "different specs".
- **Cause.** The older agent's JSON records omit `sealed_own_styles`, which it does not know.
- **Fix.** A spec from history format 1 or 2 takes that field from the first spec of format 3. Specs of format 3 are compared unchanged,
  and so is every other field. Clearing the field wherever one record lacks it would have hidden a fork between two current agents.
- **Test.** `TestOnlyAnOlderFormatMayOmitTheSealedOwnStyles`.
- **Cost.** None.
