# Trials, agents' reports and remote trainers

These three features reuse an existing mechanism instead of adding one. This entry was written afterwards, from their commits and code. **Nothing was measured for any
of them, and no alternative was built.** The costs below are reasoned.

## Trying a partner's style (d223fc85)

A designer had only a style's name and description to choose by. With deposits a mix takes seconds, so a trial is an ordinary mix of the designer's style and
that one, named `Trial of STYLE`, and drawn unmixed or at the largest share that the terms allow. It requests at most 99%, because a request needs a positive weight
for the own style.

`mix try` and the page call only the existing API. Consent, approval, terms and the owner's `studio mixes` therefore apply unchanged, and no sketch leaves
either studio, as a published gallery of samples would require. The cost is that a trial delivers the whole style, as any mix does, and stays in the list of mixes.
The command and the page each have the few lines that build the request.

## The administrator's view of the agents (c321c23d)

An administrator could not see which studios still had to upgrade, or had no backup. Of the five new columns, the coordinator already knew three: the last contact,
the standing deposits and the standby. It computes those when it lists a studio. Only the release and the time of the last backup come from the agent, in `ReportAgent`.

The agent sends that report at its start, when it changes, and once per generation, because a recovery may have lost it. So heartbeats do not grow, and an unchanged
agent adds no log entry. The report is not verified, an agent of 88e3997 sends none, and the last contact is derived from the logical clock, so an outage of the cluster
makes it look too recent.

## External trainers on another machine (2c67eb6d)

A trainer could attach only on the agent's machine, which is rarely the one with a GPU. `studio worker --trainer-directory DIR` is a reverse proxy: it publishes a
loopback address and a random token in `DIR`, as an agent does in its home, and passes only `ExecutorService` to the agent's worker port.

The trainer thus needs no TLS, pinned key or discovery in its own language, and its machine gets no owner's token. A trainer reads the real pairs, so the agent admits it
only through a worker with `allow-sketches`, and a denial or a revocation closes its connections. Such a worker takes no built-in tasks, so a machine that does both runs two.
