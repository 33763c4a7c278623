# A mix of a model that was registered again advised an upgrade

A lead of an independent tester (a model), reproduced on the real binary.

- **Symptom.** A recovery lost the registration of an external model, and the administrator registered a changed one under its name. Its mixes
  waited with "it needs the consortium's release of sketchmix", which cannot help. Disabling and enabling the model did.
- **Cause.** One text served built-in and external models.
- **Fix.** An external model has its own reason, which names the commands. The agent does not replace the model by itself, because the owner
  has consented to the tensors of the earlier one.
- **Test.** `TestEnablingAReplacedExternalModelAgainResumesItsMix`. The first advice was wrong: see advice-to-disable-fails-mix.md.
- **Cost.** None.
