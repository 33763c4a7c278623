# `studio share` told a removed studio that the coordinator had not answered

A lead of a review (by a model).

- **How it showed.** `studio share none` on a removed studio promised to send the change at the next connection.
- **Cause.** The response did not say why the change was unconfirmed.
- **Fix.** `SetLocalSharingResponse.is_studio_removed` selects another message.
- **Test.** `TestShareReportsTheRemovalOfTheStudio`.
