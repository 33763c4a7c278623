# Revisions and one-time training

## Problem

Nothing learned from a deleted or private pair may be uploaded, but one-time training takes minutes, so it must be stored, updated
and shared between styles. The choices below were made by argument, and only the behavior was tested.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| What is a revision? | A 32-bit hash of the pairs' content | A counter repeats after a lost home, and a partner would reuse a warm start of other pairs. |
| What is checked before an upload? | Every revision that shaped the payload, of any style | The style's own revision alone, which was the first design, misses a deletion in its parent. |
| Which style may be a parent? | A shared one, shared at least as widely | Two private styles are equally wide, but a designer's own mixes upload what her style learned. The price is that a studio with only private styles trains each from the start. |
| Where is a style of subdirectories defined? | In the data set | With the definition in a lost home, private pairs would return to the shared default style. |
| When is a base deleted? | When its replacement is stored | Deleting it at once would make an unmounted share cost a whole training. |
| Does a trainer keep the pairs? | No, only its base | The first design held up to 256 MiB per style, and sent real sketches to workers. |

Two styles with exactly the same files have the same revision. That confuses nothing, because every use pairs a revision with its studio and style.
It shows the equality to those who see both styles, and no revision of a private one is published. A secret salt would be lost with the home, and any
salt would change the revisions that stored mixes name, so the hash stays.
