import type { StepContext } from "@berth/sdk";
import type { Tool } from "ai";
import { z } from "zod";

/** These have `run` in place of `execute`, so that the agent runs each call as a step of its own. */
export type Tools = Record<string, Tool & { run(input: unknown, step: StepContext): string | Promise<string> }>;

const booking = z.object({ guests: z.number().int() });

export const tools: Tools = {
  bookTable: {
    description: "Books a table for tonight",
    inputSchema: booking,
    // A real one would send step.key as its idempotency key, in case the host dies before the result is saved.
    run(input, step) {
      const { guests } = booking.parse(input);
      console.log(`booked a table for ${guests}`);
      return `Table for ${guests}, reference ${step.key.slice(0, 6)}.`;
    },
  },
};
