# "Download all" failed as a whole for one photo that cannot be drawn

Found by a model that reviewed the earlier fixes.

- **Cause.** The page omitted such a photo only once its tile had the error. Before that, the error ended the download.
- **Fix.** The archive omits each photo whose sketch has an error, and the message counts them.
- **Test.** `TestPreviewDrawsTheStylesThatHaveArrived`.
