import { type LanguageModel, simulateReadableStream } from "ai";
import { MockLanguageModelV3 } from "ai/test";

const SMALL_TALK =
  "I talk slowly, so that you have time to open another tab, cancel me, move me or kill my host. Goodbye!";
const usage = {
  inputTokens: { total: 0, noCache: 0, cacheRead: 0, cacheWrite: 0 },
  outputTokens: { total: 0, text: 0, reasoning: 0 },
};

/** A model that knows one trick, "Book a table for N". It takes so many milliseconds for each word. */
export const standIn = (pause: number): LanguageModel =>
  new MockLanguageModelV3({
    async doStream({ prompt }) {
      const last = prompt.at(-1);
      const said = JSON.stringify(last?.content);
      const guests = last?.role === "user" ? said.match(/table for (\d+)/i)?.[1] : undefined;
      const opening = last?.role === "tool" ? ` Booked: ${said.match(/"value":"([^"]*)/)?.[1]}` : "Hello.";
      const words = (guests ? "One moment." : `${opening} ${SMALL_TALK}`).split(/(?= )/);
      const call = {
        type: "tool-call",
        toolCallId: "1",
        toolName: "bookTable",
        input: `{"guests":${guests}}`,
      } as const;
      const chunks = [
        { type: "text-start", id: "1" } as const,
        ...words.map((delta) => ({ type: "text-delta", id: "1", delta }) as const),
        { type: "text-end", id: "1" } as const,
        ...(guests ? [call] : []),
        { type: "finish", finishReason: { unified: guests ? "tool-calls" : "stop", raw: undefined }, usage } as const,
      ];
      return { stream: simulateReadableStream({ chunks, chunkDelayInMs: pause }) };
    },
  });
