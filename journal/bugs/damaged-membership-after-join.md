# A backup with a damaged membership released held pairs after a join

review2-backup/04, found by an independent tester (a model).

- **How it showed.** A new machine joined and then restored such a backup. 80 held pairs reached a partner's head.
- **Cause.** The merge skipped a damaged record, so the home had none. The backup ignored the intact copy in `state/`.
- **Fix.** A backup holds the copy instead of a damaged or unreadable record, and still names that file. If both were damaged, a home without a record gets the damaged one, which pauses training.
- **Test.** `TestDamagedRecordOfTheStylesIsReplacedByItsCopyOrStaysDamaged`.
