# `studio uses` refused a path through a symbolic link

A lead of an independent tester (a model), reproduced on the real programs.

- **How it showed.** With `link` pointing to the data directory, `studio uses /.../link/photos` said that the agent had no record of a photo there. `style add` and `style release` use the same function.
- **Cause.** An absolute path was compared with the data directory as text.
- **Fix.** If it is not below that directory, the links of both are resolved, up to the first prefix that is inside. The rest need not exist.
- **Left.** The target of a link that leaves the data set is still refused. Name the link.
- **Test.** `TestAbsolutePathMayReachTheDataSetThroughASymbolicLink`.
