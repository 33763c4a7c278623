# studio share confirmed terms that an earlier agent discarded

admin/01, found by an independent tester (a model).

- **How it showed.** With an agent of 88e3997 still running, the style was shared without the printed terms.
- **Cause.** The command printed its request.
- **Fix.** It prints the stored consent. With such an agent, terms, `--offline-use`, `--hold-additions` and `draw --crop` fail, and a list is only narrowed.
- **Cost.** None.
- **Tests.** `TestOptionsThatAnOlderAgentWouldIgnoreFail`.
