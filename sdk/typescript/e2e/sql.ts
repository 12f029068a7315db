// The twin of test/e2e/probe/sql.go.

import { type Context, raw } from "@berth/sdk";
import { sqlite } from "@berth/sdk/sqlite";

const database = sqlite();

export const methods = {
  sql(c: Context, order: { statements: string[]; mark?: number; then?: string; host?: string }) {
    const answers: unknown[] = [];
    if (order.mark) {
      answers.push(String(c.kv.get("mark") ?? ""));
      c.kv.put("mark", order.mark);
    }
    for (const sql of order.statements) {
      try {
        answers.push(database.exec(c, sql).rows);
      } catch {
        answers.push("error");
      }
    }
    if (order.then === "fail") throw new Error("as ordered");
    if (order.then === "die" && order.host === c.host) process.kill(process.pid, "SIGKILL");
    return answers;
  },
  export: raw(async (c: Context) => {
    const parts = [];
    for await (const part of database.export(c)) parts.push(part);
    return Buffer.concat(parts);
  }),
};
