# A model's download blocked model disable

clients/06, found by an independent tester (a model).

- **How it showed.** The other model's uploads continued until the download ended.
- **Cause.** `EnableModel` held the models' lock during the download.
- **Fix.** It takes the lock afterwards, and fails if the model was disabled meanwhile.
- **Cost.** None.
- **Tests.** `TestModelDownloadDoesNotBlockDisablingAModel`.
