# In an outage, the page of a new mix showed no samples

- **Found by** a tester (a model), in Chromium with a real agent and a stopped node.
- **How it showed.** A colleague's style had three samples online, and none offline, although its generator is in the studio.
- **Cause.** The page drew samples only after it had received a list of partners.
- **Fix.** It also draws them when it opens, and repeats a failed attempt with the next list. The same run shows three samples. Partners' styles are still not listed offline.
- **Test.** `TestPickerDrawsSamplesOfOwnStylesWithoutTheListOfPartners`.
- **Cost.** One more local `ListMixes` when the page opens.
