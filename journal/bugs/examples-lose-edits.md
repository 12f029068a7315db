# The examples lost edits

**How it showed.** The Yjs example accepted an edit after which its document was too large to send, so nobody could open it. A whiteboard's page sent no more strokes after its board had gone back by over 128 of them.

**Cause.** Yjs added up the sizes of the updates, though a small update can split many items. The page lowered its count of saved marks, and then waited for marks that it no longer had.

**Fix.** The Yjs example charges each update 32 times its size, and encodes the whole document to measure it whenever that sum passes the limit. The page's count never falls.

**Tests.** `examples/yjs/large-edit.test.ts`, and `whiteboard-page.test.ts` in the SDK's tests.

**Cost.** A Yjs document that is near its limit is compacted more often.

**In a browser.** The last test in `test/e2e/browser/whiteboard.test.js` has two people draw through a killed host, a move, and a rollback that loses 320 marks. Both pages must go on drawing, and show the same pixels as a newcomer's.
It found nothing more. It runs in a soak: `BERTH_SOAK=1 go test ./test/e2e -run TestWhiteboard`.
