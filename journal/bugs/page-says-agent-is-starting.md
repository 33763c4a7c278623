# The page said that a running agent is starting

starting-banner, a lead of an independent tester (a model).

**Symptom.** During the one-time training of a later style, the banner said "Your studio's agent is starting". It also hid an outage in that time.

**Cause.** The page read `is_ready` as the end of the start, but it is false whenever a style is being prepared.

**Fix.** The banner names the style and its progress, and an outage beside it.

**Test.** `TestBannerNamesALaterStyleInPreparationAndAnOutage`, in Chromium. **Cost.** None.
