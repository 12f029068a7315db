// The whiteboard's page, against a board that behaves as whiteboard.go does.

import { equal } from "node:assert/strict";
import { readFileSync } from "node:fs";
import { type TestContext, test } from "node:test";

const source = readFileSync(new URL("../../../../examples/whiteboard/web/board.js", import.meta.url), "utf8");
const { Board } = await import(`data:text/javascript,${encodeURIComponent(source)}`);

/** Draws 300 marks, has the board lose its last so many, and draws one more. Returns the number of the board's last mark. */
function drawAfterALoss(t: TestContext, lost: number): number | undefined {
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  const board = { edition: "first", marks: [] as { n: number }[] };
  const events: unknown[] = [];
  let socket = {} as FakeSocket;
  class FakeSocket {
    static readonly OPEN = 1;
    readonly readyState = 1;
    onopen = () => {};
    onmessage = (_: { data: string }) => {};
    constructor(url: string) {
      const query = new URL(url).searchParams;
      const from = query.get("edition") === board.edition ? Number(query.get("from")) : 0;
      events.push({ log: { edition: board.edition, from, marks: board.marks.slice(from) } });
      socket = this;
    }
    send(text: string) {
      const { draw } = JSON.parse(text);
      if (!draw || draw.n <= (board.marks.at(-1)?.n ?? 0)) return;
      events.push({ log: { edition: board.edition, from: board.marks.push(draw) - 1, marks: [draw] } });
    }
    close() {}
  }
  const own = Object.getOwnPropertyDescriptor(globalThis, "WebSocket") ?? { value: undefined };
  Object.defineProperty(globalThis, "WebSocket", { value: FakeSocket, configurable: true });
  t.after(() => Object.defineProperty(globalThis, "WebSocket", own));
  const deliver = () => {
    while (events.length > 0) socket.onmessage({ data: JSON.stringify(events.shift()) });
  };
  const page = new Board(() => "ws://node/connect", { change() {}, cursor() {}, left() {} });
  const draw = () => {
    page.draw("#000000", 1, [[0, 0]]);
    deliver();
  };

  socket.onopen();
  for (let i = 0; i < 300; i++) draw();
  // The home's disks go back in time, so sockets close, and keepWhatIsLeft starts another edition.
  Object.assign(board, { edition: "second", marks: board.marks.slice(0, -lost) });
  page.connect();
  socket.onopen();
  deliver();
  draw();
  return board.marks.at(-1)?.n;
}

test("control: a page goes on drawing after its board has lost 100 of its marks", (t) => {
  equal(drawAfterALoss(t, 100), 301);
});

test("a page goes on drawing after its board has gone back", (t) => {
  equal(drawAfterALoss(t, 150), 301);
});
