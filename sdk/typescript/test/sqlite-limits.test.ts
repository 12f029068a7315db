import { equal, match } from "node:assert/strict";
import { test } from "node:test";
import { create, type MessageInitShape } from "@bufbuild/protobuf";
import { actor } from "../src/index.js";
import { sqlite } from "../src/sqlite/index.js";
import { QuotaSchema } from "../src/wire/messages.js";
import { Story } from "./story.js";

/** Every delete from t grows the file. */
const SCHEMA = `create table t(v); create table log(v); insert into t values (1);
  create trigger noted after delete on t begin insert into log values (zeroblob(9000)); end`;
const [INDEX, INSERT] = ["create index by_v on t(v)", "insert into t values (zeroblob(9000))"];
const full = { actorBytes: 1n << 30n, room: 1n << 30n, disk: { noGrowth: true, noWrites: true } };
const spent = { ...full, disk: { ...full.disk, hookPause: 60_000_000_000n } };

const cases: Record<
  string,
  [quota: MessageInitShape<typeof QuotaSchema>, sql: string, want: RegExp, migration?: string]
> = {
  "a delete at a quota": [{}, "select 1; -- a note\n /* another */ DELETE from t", /save/],
  "a delete that starts with a query": [{}, "with old as (select 1) delete from t where v in old", /save/],
  "an insert beside a delete": [{}, `delete from t; ${INSERT}`, /quota_exceeded/],
  "a read after a migration": [{}, "select 1", /save/, INDEX],
  "an insert after a migration": [{}, INSERT, /quota_exceeded/, INDEX],
  "a delete with no tolerance left": [{ limitsHooks: true }, "delete from t", /quota_exceeded/],
  "a drop on a full disk": [full, "drop table t", /save/],
  "an update on a full disk": [full, "update t set v = 2", /disk_full/],
  "a delete far ahead of the rate": [spent, "delete from t", /disk_full/],
};

for (const [name, [quota, sql, want, migration]] of Object.entries(cases)) {
  for (const exec of ["exec", "execAsync"] as const) {
    test(`${name}, by ${exec}`, async () => {
      let next = { db: sqlite({ migrations: [SCHEMA] }), sql: "select 1" };
      let running: unknown;
      const story = await Story.awake(
        actor({
          name: "db",
          methods: {
            async run(c) {
              running = next.db[exec](c, next.sql);
              await running;
            },
          },
        }),
      );
      const run = async () => {
        const said = await story.call("run");
        await running;
        return [...said, ...(await story.said())].join();
      };
      await run();
      await story.saved(1);
      story.shard.quotas.learn({ ...create(QuotaSchema, quota), namespace: "default" }, story.time);
      next = { db: sqlite({ migrations: migration ? [SCHEMA, migration] : [SCHEMA] }), sql };
      match(await run(), want);
    });
  }
}

for (const [hookRoom, taken] of [
  [4n << 20n, true],
  [2n << 20n, false],
] as const) {
  test(`a delete that changes 3 MiB of pages, on a full disk with ${hookRoom} bytes for hooks`, async () => {
    const db = sqlite({ migrations: ["create table t(v)"], timeLimit: 60_000 });
    let sql = `with recursive n(i) as (select 1 union all select i + 1 from n where i < 3000)
      insert into t select randomblob(900) from n`;
    const story = await Story.awake(actor({ name: "db", methods: { run: (c) => void db.exec(c, sql) } }));
    story.shard.tasks.allowed = true;
    let acknowledged = 0;
    const run = async () => {
      await story.call("run");
      while (acknowledged < story.saves.length) await story.saved(++acknowledged);
    };
    await run();
    const quota = create(QuotaSchema, { ...full, limitsHooks: true, hookRoom, namespace: "default" });
    story.shard.quotas.learn(quota, story.time);
    const before = acknowledged;
    sql = "delete from t where rowid % 4 = 0";
    await run();
    equal(story.replies.at(-1)?.error?.code, taken ? undefined : "disk_full");
    equal(acknowledged - before, taken ? 7 : 0, "three parts are staged, committed and applied");
  });
}
