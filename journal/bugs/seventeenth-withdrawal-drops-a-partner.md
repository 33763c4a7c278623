# A mix dropped a consenting partner after 16 withdrawals

ID: replacement-limit. Found by an independent tester (a model).

- **Symptom.** A partner that deleted pairs one by one while a mix ran was left out at its 17th deposit.
- **Cause.** A mix's status lists the replaced deposits, and the bound on that list also bounded the replacements.
- **Fix.** From feature level 5 the list keeps its first and its last 15 entries, and counts the others in `omitted_replacement_count`.
- **Cost.** The partner's agent may not have seen an omitted revision, so `studio uses` names such a mix as uncertain. For such a mix, `verify` accepts any recorded deposit of
  the style as a replacement.
- **Tests.** `TestPartnerIsKeptAfterAnyNumberOfReplacements`, `TestSeventeenthWithdrawalKeepsItsMember`.
