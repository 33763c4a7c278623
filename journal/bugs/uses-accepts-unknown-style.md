# `studio uses --style` reported no holder for an unknown name

clients3/05, found by an independent tester (a model). `--style flat` or `--style studio-a/flats` listed no mix and no holder and exited
with 0, although a partner held `flats`.

**Cause.** `ListUses` ignored a failed match, because the style may have been removed.

**Fix.** The name must be a present style, or one that a style history or a mix record names. Any other is refused.
`studio mixes TEXT` is unchanged: it is a text search, for which no match is a valid result.

**Cost.** One more pass over the mix records for a name that is not exactly a present style.

**Test.** `TestUsesRefuseAStyleThatIsNeitherPresentNorRecorded`.
