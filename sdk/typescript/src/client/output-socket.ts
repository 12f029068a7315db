// A browser has only six HTTP connections to a node, among all its tabs. Six readers of tasks' output that each held one
// would keep it from making any call. WebSockets do not count, so it reads over those: see docs/openapi.yaml.

import type { Answer, Http } from "./http.js";
import { ACCEPTED, type RawConstructor, TOKEN } from "./socket.js";

const answerOf = (status: number, body: string | ReadableStream<Uint8Array>): Answer => new Response(body, { status });

/** If the socket does not open, it asks again over `plain`. Only that shows why, and an older node or a proxy may take nothing else. */
export const overSocket =
  (WebSocket: RawConstructor, plain: Http): Http =>
  (url, question) => {
    const { Authorization: bearer, "Berth-Actor-Id": pin } = question.headers;
    let hangUp = () => {};
    const opened = new Promise<Answer>((resolve, reject) => {
      const raw = new WebSocket(
        url.replace(/^http/, "ws") + (pin === undefined ? "" : `&berth-actor-id=${encodeURIComponent(pin)}`),
        bearer ? [ACCEPTED, bearer.replace("Bearer ", TOKEN)] : [ACCEPTED],
      );
      hangUp = () => {
        raw.onmessage = raw.onclose = null;
        raw.close();
      };
      raw.binaryType = "arraybuffer";
      raw.onerror = raw.onclose = reject; // no close follows if a Content-Security-Policy forbids the socket
      raw.onmessage = (first) => {
        if (typeof first.data === "string") return resolve(answerOf(500, first.data));
        const start = (events: ReadableStreamDefaultController<Uint8Array>) => {
          raw.onclose = () => events.close();
          raw.onmessage = ({ data }) => events.enqueue(new Uint8Array(data as ArrayBuffer));
          raw.onmessage(first);
        };
        resolve(answerOf(200, new ReadableStream({ start, cancel: hangUp })));
      };
    });
    const answer = opened.catch(() => {
      const exchange = plain(url, question);
      hangUp = exchange.hangUp;
      return exchange.answer;
    });
    return { answer, hangUp: () => hangUp() };
  };
