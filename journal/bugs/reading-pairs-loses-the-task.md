# A trainer lost its first task while it read the pairs

K21. Recorded by the project's developers (models); an independent tester (a model) found the likely cause.

- **Symptom.** At 512 pixels the first task restarted once. With 600 pairs and a round timeout of 15 s, the tester saw "reported no
  progress for 15s".
- **Cause.** The first `read_pairs()` decodes every file, and reported no progress meanwhile. The original run was not kept, so it may
  have had another cause.
- **Fix.** The Python package reports each page as a tiny progress.
- **Test.** `test_each_page_of_pairs_counts_as_progress`.
- **Cost.** None. An older package still loses that task once.
