# A drop was recorded that had not happened, and a shown one was not durable

review2-agent/02 and load2/05, found by independent testers (models).

- **How they showed.** A studio that was removed while offline reported its drop from a mix that had completed with its style. After a kill, `mix status` showed a confirmed drop as undone until the agent reconnected.
- **Cause.** `EndLiveMixes`, since d97bff7, set the studio's drop in every stored live mix, whose status can be days old. `saveRecord` did not count a drop as progress that is synced before it is shown.
- **Fix.** A mix to which a head was sent gets no drop, and says that it may have ended with or without the style. A drop counts as progress.
- **Test.** `TestRemovedStudioClaimsNoDropFromAMixThatHasItsHead`, `TestDropIsProgressThatMustBeDurableBeforeItIsShown`.
- **Cost.** At most one fsync for each drop. A real drop after a sent head is shown only after the studio joins again.
