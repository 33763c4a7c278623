# A mix with a partner's deleted named style was accepted

- **Symptom.** `mix partners` no longer listed the style, but a request was accepted at any later time, and waited for up to 72 hours.
- **Cause.** The partner published such a style without a state. Only an absent default style had one.
- **Fix.** It is published as absent if a scan has succeeded without it. After a failed scan, its mixes still wait.
- **Cost.** A request is also refused while only that style's volume is unmounted, as for the default style.
- **Left.** A request between a deletion and the next scan, at most 30 s later, is accepted and waits, like one that precedes the deletion. A scan per
  request would delay every mix, and a partner's agent may be off.
- **Test.** `TestMixOfAPartnersDeletedNamedStyleIsRefused`.
