# A catalogue entry above 64 KiB was silently frozen

stress/06, found by an independent tester (a model).

- **Symptom.** With 66 descriptions of 1,000 bytes, partners saw no new revision, style or key. Only the owner's log said why.
- **Cause.** The agent bounded each text, and the coordinator the whole entry.
- **Fix.** The agent refuses a description that takes their total beyond 56 KiB. An entry that is still too large, as with earlier texts or hundreds of styles,
  omits the longest descriptions and then the last styles. That and any refusal of the entry are a problem in `studio status`.
- **Cost.** The total includes the descriptions of private styles, so that sharing one is never refused for it.
- **Tests.** `TestOnlyADescriptionThatExceedsTheTotalIsRefused` and `TestEveryProfileFitsAndNamesWhatItOmits`.
