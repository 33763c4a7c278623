# Three small wrong answers of the administrator's commands

**IDs:** tools/09. **Found by** an independent tester (a model).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `admin usage` gave 0 bytes for mixes of 1dd2685 | That release recorded no usage | The bytes cannot be recovered, so the report counts those mixes as unmeasured | `TestUsageCountsTheMixesThatRecordedNone` |
| A revoked invitation showed as `invited` | The overview had no invitations | It lists the studios whose invitation has ended | `TestStudioWhoseInvitationHasEndedIsNotListedAsInvited` |
| `--json` failed with `format` in `config.yaml` | A configured flag counted in its exclusive group | A flag also overrides the lower sources of the flags that it excludes | `TestFlagOverridesAConfiguredOneThatItExcludes` |

**Cost.** The usage report has one more column, at the end.

The finder's script was run in a copy that accepts 0 bytes if the mix is reported as unmeasured. An independent tester (a model) found that
looser, but in line with the finder's remedy. It still fails on 178d49d.
