# A short outage of a subdirectory made its sketches training photos

files6/04, found by an independent tester (a model). It is a regression of 11da18a.

- **Symptom.** A linked directory of 20 pairs with opposite sides was unreachable for 3 s at the start of an import. The style took those pairs without a problem, and a partner's mix completed with them.
- **Cause.** The check of a directory dropped read errors and relied on the import to report them, but the import read the files later.
- **Fix.** After a read error, a directory is used only if its readable pairs confirm the sides, and are the majority or at least 4. Otherwise it is skipped with a read error, so the import is repeated.
  If one of its files is also missing or changed since the scan, the import fails instead and is retried.
- **Not chosen.** Always skipping: the cached pairs of a valid directory would count as deleted, so an outage would retrain the style and not pause it. Always failing: that was review5-sides/02.
- **Cost.** A directory with undecided content is skipped while one of its sampled files is unreadable. The problem names that file.
- **Test.** `TestOutageDuringTheCheckAdmitsNoOppositeDirectory`.
