# A selector meant the wrong mix

agent/09 = consent/17, agent/03 and agent/22, found by an independent tester (a model).

**Symptom.** An owner's `mix delete 1` deleted a colleague's mix with the ID or name 1. After a colleague's refresh, a name drew
with no generator for her and with the old one for its author. A name that equalled its mix's ID never followed a refresh, and a
renamed refresh was taken for a repetition of an unrelated mix.

**Cause.** A colleague's ID and name preceded the caller's own number. Lineages were guessed from the order of the matches,
separately per account.

**Fix.** `listMeanings` ranks all meanings, own ones first, and groups a name's mixes by following `repeated_mix`. A command that
changes a mix refuses a selector that means several mixes which the caller may change, and lists their numbers.

**Test.** `TestOwnNumberPrecedesAColleaguesIDOrNameAndDeletesNeither` and `TestNameFollowsTheChainOfRefreshes`.

**Cost.** If a refreshed mix has its name as its ID, only its number selects the old mix.
