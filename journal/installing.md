# Installing from git
<!-- topic: Exposing it, and operating it -->

Neither SDK is published. `npm install` of the repository's URL failed with `ENOENT package.json`, because npm looks only at the top, and the SDK is in `sdk/typescript`. It failed with `::path:sdk/typescript` too.

| Option | Verdict |
|---|---|
| Move the SDK's package to the top. | Its lock file, tools and `node_modules` would sit on top of a Go repository, and every path to it would change. |
| Commit what is built, or keep a branch of it. | It goes stale, and every change to the SDK conflicts in it. |
| **A second `package.json` at the top, whose `prepare` builds the SDK.** | Chosen. It repeats the dependencies and exports, so a test in `test/layers` requires the two files to agree. |

npm applies a subfolder's `.gitignore` even to what `files` lists, which would leave out `dist`. An empty `.npmignore` beside it takes its place.

For Go, `go get URL` fails because the module calls itself `berth.dev/berth`. Renaming it after a host would break every program that imports it, and there is no one host. A `replace` to the URL already worked, and only needed writing down.

`TestInstalling` commits the working tree to a new repository, so that it tests what is about to be committed. Go takes no `file:` URL, so git's `insteadOf` maps a host to that folder.
Go reads `GIT_ALLOW_PROTOCOL` before git rewrites anything, and with only `file` there it says "no secure protocol found". The test has a module cache of its own, since each run would otherwise leave a copy of the repository in the user's.

`berth --version` is not a flag of the parser. Every command would inherit it, and `berth host --version N` already means something else.
