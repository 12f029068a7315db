# A host that was bundled as CommonJS could not start its threads

**How it showed.** Found by an outside test that followed the guides. In such a bundle every stream of a lazy kind failed after a wake, and the host said that the reader's file was missing, though it was there.

**Cause.** The threads' files were found by `import.meta.url`, which CommonJS lacks.

**Fix.** `host/module-url.ts` uses `__filename` there. Both threads and SQLite's own file go through it. It costs nothing.

**Test.** "a host that is bundled as cjs has SQL and its threads", in `bundle.test.ts`.
