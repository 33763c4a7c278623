# A private style whose pairs were all replaced kept its description

Found by a model that reviewed the earlier fixes.

- **How it showed.** The new style of that name would have published the earlier one's text once it was shared.
- **Cause.** The scan reset a replaced style only if it was shared.
- **Fix.** It resets every replaced style.
- **Test.** `TestPrivateStyleWhoseDirectoryIsReplacedHasNoDescription`.
