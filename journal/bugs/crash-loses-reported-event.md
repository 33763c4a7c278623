# A crash lost an event whose cause was durable

code/10, found by an independent tester (a model).

- **How it showed.** An agent that was killed just after it had stored its count of ended keys never reported `holder_revoked`.
- **Cause.** `ReportEvent` only queued the event for the next 250 ms.
- **Fix.** It syncs the event, and the holders' count and the takeover's marker change only afterwards. A crash between the two repeats the event.
- **Elsewhere.** A scan reports held, delayed and copied pairs before it stores them (`TestHoldIsReportedBeforeItIsStored`). `pairs_shared` follows the
  coordinator's confirmation, because it could be false before, and needed [a later fix](pairs-shared-event.md).
- **Cost.** One fsync per such event.
- **Tests.** `TestReportedEventOutlastsAnImmediatePowerLoss`.
