# A new style in a restored home revived a withdrawn one of its name

Found by an independent tester (a model).

- **How it showed.** A studio shared a style under `--end-with-withdrawal`, removed it, lost its machine and restored a backup from before that style. After `studio style add` with the same name
  and other drawings, the partner's earlier mix drew the withdrawn style again.
- **Cause.** A style's generation counts the styles of its name in the home's log, so a home that lacks records repeats one.
- **Fix.** In such a home, `studio style add` gives the style at least the Unix time in seconds as its generation.
- **Later.** A second tester (a model) revived the style with a directory instead of that command. A scan may precede the home's first connection, so the first `studio share` of a style
  now raises the published generation to that time, if the home lacks records and the coordinator does not share the name.
- **Later still.** By reading, and then in a test: a style that the backup had shared kept its generation, so sharing it again resumed the mixes of a later, withdrawn style of its name. A withdrawal that
  the home adopts from the coordinator now raises the generation at the next `studio share` too (`TestSharingABackupsStyleEndsNoWithdrawalOfALaterOne`).
- **Left.** If the later style was still shared at the restore, the restored home's own withdrawal and sharing resume its mixes (backup-generation). Raising the generation there too would end
  the mixes of every unchanged style at its first withdrawal after a restore. Partners cannot end a mix at a lower generation, because a new home counts from 1.
- **Cost.** If the style is the one that the lost home had withdrawn, the partners' earlier mixes do not resume, and need a refresh.
- **Tests.** `TestStyleOfAHomeThatLacksRecordsRepeatsNoGeneration`, `TestHomeThatLacksRecordsSharesNoStyleUnderAWithdrawnGeneration`.
