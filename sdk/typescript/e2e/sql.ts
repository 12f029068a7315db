// The twin of test/e2e/probe/sql.go.

import { actor, type Context, raw } from "@berth/sdk";
import { type SqlContext, sqlite } from "@berth/sdk/sqlite";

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
  awaited: async (c: Context, sql: string) => (await database.execAsync(c, sql)).rows,
  export: raw(async (c: Context) => {
    const parts = [];
    for await (const part of database.export(c)) parts.push(part);
    return Buffer.concat(parts);
  }),
};

const ran = (c: SqlContext, hook: string) => void database.exec(c, "insert into hooks values (?)", hook);

export const tables = actor({
  name: process.argv[2] as string,
  lazy: true,
  durability: process.env.PROBE_REPLICATED || process.env.PROBE_FAILOVER ? "replicated" : "local",
  autoFailover: Boolean(process.env.PROBE_FAILOVER),
  tasks: { note: (t, _: number) => t.transact("note", (c) => ran(c, "task") ?? 0) },
  methods: {
    get() {},
    sql: methods.sql,
    later(c) {
      c.alarms.set("now", c.now());
      return c.tasks.start("note", 0);
    },
  },
  onTaskEnd: (c) => ran(c, "end"),
  onAlarm: (c) => ran(c, "alarm"),
  onConnect: (c) => ran(c, "open"),
  onMessage: (c) => ran(c, "message"),
  onClose: (c) => ran(c, "close"),
  onStateLost() {},
});
