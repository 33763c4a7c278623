# Renames and edits put private pairs into a shared style

consent/04, consent/08, consent/09, consent/10, consent/11, consent/15, consent/26, consent/28, consent/29, consent/30

- **Found by** an independent tester (a model).
- **Symptom.** After an ordinary rename, an edit of a definition or a reused name, a shared style trained on private pairs, and a partner
  received the result.
- **Cause.** Each scan derived a pair's style from paths alone. The only memory was the last finished import, which waits for a slot, and
  a freeze that lasted while a line matched nothing.

## Fix

`identity/style-membership.json` records each pair's styles by content ID. A scan writes it before anything uses the scan, and removes
from each style the pairs that the record does not give it (`membership.assignPairs`). `studio style list` names them, and
`studio style release` hands them over. A named style with none of its earlier pairs loses its sharing (09). A studio's first record is
inferred from the revisions' paths, and a restore holds the pairs on which two records disagree.

The record would have contained most of the other cases, but they also broke promises of their own:

| ID | Mistake | Now |
|---|---|---|
| 10 | A removed line was dropped if any other line of its file contained it. | Only if that line is the longest of all definitions. |
| 11 | A path's outer spaces were written, and trimmed when read. | Such a line is quoted. |
| 15 | A file with an invalid name took over lines, but was not stored. | It takes over none. |
| 26 | Groups were matched by outdated paths, and no match meant the first name. | They are matched by pair ID, or the split is refused. |
| 28 | The guard compared only with the styles that were present. | It compares with every style in the consent. |
| 29 | A line had both of its meanings at once. | It has one, and the command writes the resolved path. |

## Options that were rejected

- **`Entry.ID` as the key.** It comes from an import, so a pause leaves it unknown (04). Hashing whole files in the scan would read the
  whole archive outside the compute limits. The content ID hashes each file's size and middle 32 KiB instead.
- **Inode and modification time.** They survive no copy, and no move between file systems.
- **Deciding from the current sharing at each scan.** Sharing `client` later would then release its strayed pairs into the default style,
  and sharing a private enclosing style would take pairs that had silently fallen into it. So a hold lasts until its release, and pairs
  that leave a definition are held whatever the sharing.
- **The photo's digest alone,** to follow edited sketches. Two people may draw the same photo in two styles. An edit is followed only at a
  path that is already held.

## Tests

`TestPrivatePairsNeverEnterASharedStyle` (seeded sequences of moves, copies, edits of definitions, pauses and restarts), the other tests
of styles/holds_test.go, `TestDefinitionKeepsTheSpacesAtTheEndsOfADirectorysName`, `TestLineHasOneMeaning`,
`TestSplitMatchesGroupsByContentOrIsRefused` and `TestOwnerControlsWhichPairsEnterASharedStyle`.

## Cost

- A deliberate move from a private style into a shared one needs a release.
- Once a studio has a named style, a scan reads 32 KiB of each new or changed file, also during a pause.
- One more file in `identity/`, a cache in `state/`, and the call `ReleasePairs`.
- Two pairs that differ only outside those 32 KiB, in files of equal sizes, count as copies.
