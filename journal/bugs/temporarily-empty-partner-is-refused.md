# A mix with a partner's temporarily empty default style is refused

review11-agent/03, found by an independent tester (a model).

- **How it showed.** `mix create` exited with 1 while the partner's directories were empty, and succeeded once the files had returned.
- **Cause.** The fix of review10-page/02 cannot distinguish that from a permanent move, after which the mix would never complete.
- **Decision.** The refusal stays, and the changelog states it. The promise that missing data only pauses a mix concerns existing mixes.
- **Cost.** The designer must repeat the request.
- **Test.** None was added, because the code is unchanged.
