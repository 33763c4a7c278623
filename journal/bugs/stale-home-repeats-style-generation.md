# A new style in a restored home revived a withdrawn one of its name

Found by an independent tester (a model).

- **How it showed.** A studio shared a style under `--end-with-withdrawal`, removed it, lost its machine and restored a backup from before that style. After `studio style add` with the same name
  and other drawings, the partner's earlier mix drew the withdrawn style again.
- **Cause.** A style's generation counts the styles of its name in the home's log, so a home that lacks records repeats one.
- **Fix.** In such a home, `studio style add` gives the style at least the Unix time in seconds as its generation.
- **Left.** A definition or a directory that the owner creates without that command may be the same style as the lost one, so it keeps the counted generation.
- **Test.** `TestStyleOfAHomeThatLacksRecordsRepeatsNoGeneration`.
