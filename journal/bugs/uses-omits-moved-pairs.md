# `studio uses` lost track of pairs that changed their style (consent/22, pages/03)

- **Found by** independent testers (models).
- **Symptoms.** After shared photos were moved to another style's directory, their new path had no mix and no holder (consent/22). After a
  split, the holders stayed with the style's name, whose remaining drawings had never left, and the new style had none (pages/03).
- **Cause.** Paths were resolved to pairs separately in each style's history, and holders were listed by the name of the mixed style.
- **Fix.** Paths are resolved in all histories, and the pairs are then looked up in all. A photo that has not been imported at its present
  path, because it is held back or the studio is paused, is hashed for the query. A holder is listed under each style that now has pairs of
  the revisions that were mixed; deleted pairs count for the mixed style.
- **Tests.** `TestUsesFollowAPairToAnotherStyleAlsoBeforeItsImport`, `TestSuccessorsAreTheStylesThatHaveARevisionsPairsNow`,
  `TestHolderIsListedUnderTheStyleThatHasThePairsNow`.
- **Cost.** Each query compares every style's history with every style. A split during a pause moves its holders only at the next import.
