# A host with SQL could not be bundled as CommonJS

**How it showed.** Found by an outside test that followed the guides. esbuild refused the bundle, for a top-level `await`.

**Cause.** SQLite loads asynchronously, and `sqlite/library.ts` waited for it as it was imported.

**Fix.** It starts the load, and `serve` and the test kit wait for that. Node.js itself still waits at the import, in a file that bundlers skip by the package's condition `module`. So a handler can still be the first to import it.

**Cost.** In a bundle, `@berth/sdk/sqlite` must be imported before `serve` is called.

**Test.** "a host that is bundled as cjs has SQL and its threads", in `bundle.test.ts`.
