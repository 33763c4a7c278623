# `style remove` returned private lines to a new file with the name of their origin

review8/01, found by an independent tester (a model).

- **Symptom.** `trial` took a line of the private `client`. The owner renamed or deleted `client.txt`, and wrote and shared another. After the removal of `trial`, it had 145 pairs instead of 65.
- **Cause.** `invalidateOrigins` detects a reused name only if the stored definitions lacked it at some time.
- **Fix.** `style add` stores the lines of each origin in `origin_lines`, an optional field of `style-membership.json`. If the definition of that name has none of them at the removal, or none are stored, the taken lines go to a private `unlisted-N`. The stored lines include those that other styles had taken, so that styles can be removed in any order.
- **Not chosen.** Removing `invalidateOrigins`. It also rejects a new definition that has a line in common with the old one.
- **Cost.** A definition whose lines have all been edited counts as another one. A file that replaces the origin and repeats one of its lines counts as an edit of it.
- **Tests.** `TestRemovedStyleReturnsNoLineToAReplacedDefinition`, `TestRemovedStylesRebuildTheirOriginInEitherOrder`.
