# One absent style blocked an external trainer for all styles

consent2/11, found by an independent tester (a model).

- **How it showed.** A style's directory was moved away between two head rounds. The trainer's next `read_pairs()` blocked for 600 s, and so did every other mix of its model.
- **Cause.** `ReadPage` waited for the style without a bound.
- **Fix.** It waits only for a scan or an import, and fails while the files have a problem. The task is repeated once the style is usable, and holds no trainer meanwhile.
- **Test.** `TestReaderOfAnAbsentStyleFailsWithoutWaiting`.
- **Cost.** A brief absence now repeats a task that reads its pairs at that moment.
