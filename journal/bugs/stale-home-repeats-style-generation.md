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
- **Last (backup-generation).** If the later style was still shared at the restore, the restored home's own withdrawal and sharing resumed its mixes. On real processes, so did a shorter and then
  a longer list, and a withdrawal after the confirmation. The home took "has been shared in this log" for "is the style that partners hold".
- **Its fix.** A generation is trusted only once the owner has shared or confirmed the style after the last record that the home lacks. That decision raises it if the coordinator does not share the name, or
  shares it with [none of the style's pairs](stale-home-keeps-replaced-style-shared.md). A confirmed, unchanged style still resumes after a withdrawal. None of the three sequences resumes the mix on real processes.
- **Rejected by reasoning.** A raise at every first widening would end all partners' mixes of an unchanged style when one partner is added. Partners cannot end a mix at a lower generation, because a new home counts from 1.
  They could do so after a withdrawal, but an offline partner sees none.
- **Cost.** Partners' mixes under `--end-with-withdrawal` need a refresh if the style is the one that the lost home had withdrawn, or if a stale home withdraws it before confirming it.
  They also end when the owner confirms a style that has none of the 8 sampled pairs.
- **Without a sample,** a confirmation took the style for the one that the coordinator shares. A second tester (a model) showed that on real processes, with a new home without the keyring and after a last commit by 2f407166.
  The generation now rises unless the style has exactly the pairs of the commit point's digest. So partners need a refresh if such a style has changed at all, or was first shared after the backup.
- **A lower generation.** After two replacements since the backup, the restored home counted one, and published the latest pairs under the generation of the withdrawn ones. A partner that had been offline meanwhile
  kept drawing those. Each sample now has the style's generation, in 4 more bytes, and a home publishes no lower one.
- **Tests.** `TestConfirmationWithoutASampleComparesTheDigest`, `TestRestoredHomeContinuesWithTheGenerationOfTheSharedStyle`,
  `TestStyleOfAHomeThatLacksRecordsRepeatsNoGeneration`, `TestHomeThatLacksRecordsSharesNoStyleUnderAWithdrawnGeneration`, `TestSharingABackupsStyleEndsNoWithdrawalOfTheRestoredHome`,
  `TestBackupsStyleGetsANewGenerationOnlyIfTheCoordinatorSharesAnother`.
