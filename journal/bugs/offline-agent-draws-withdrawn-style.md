# An offline agent drew a withdrawn style without limit

R5, found by a review of the journal (a model).

- **How it showed.** `--end-with-withdrawal` had no effect on an agent that stayed offline.
- **Cause.** The last check never expired.
- **Fix.** It expires after 7 days. Other partners' generators, which the withdrawn deposit has shaped through the average, still draw.
- **Cost.** A designer who is offline for longer lacks such styles until the agent connects. One write per style and hour.
- **Tests.** `TestLastCheckExpires`.
