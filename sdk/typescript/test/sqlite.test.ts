import { deepEqual, equal, ok, rejects, throws } from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setImmediate, setTimeout } from "node:timers/promises";
import { Worker } from "node:worker_threads";
import { actor, type Context } from "@berth/sdk";
import { type Database, type SqlArgument, type SqlResult, sqlite } from "@berth/sdk/sqlite";
import { TestCluster } from "@berth/sdk/testing";
import type { Bytes } from "../src/core/bytes.js";
import { DATABASE } from "../src/core/cache.js";
import { readKey } from "../src/core/keys.js";
import { ActorContext } from "../src/host/context.js";
import { DatabaseFile } from "../src/sqlite/file.js";
import { memoryUsed } from "../src/sqlite/library.js";
import { Home } from "../src/testing/home.js";
import { knownBug } from "./known-bug.js";

const log = { info() {}, warn() {}, error() {} };
const patient = (...migrations: string[]) => sqlite({ migrations, timeLimit: 120_000 });
const table = patient("create table t(v)");
const FILL =
  "with recursive n(i) as (select 1 union all select i+1 from n limit ?) insert into t select zeroblob(?) from n";

/** An actor whose handler is whatever the test gives it. */
function subject() {
  let next: (c: Context) => unknown;
  const kind = actor({ name: "db", lazy: true, onStateLost() {}, methods: { run: async (c) => void (await next(c)) } });
  const cluster = new TestCluster([kind], { log });
  return {
    cluster,
    key: "k",
    get actor() {
      return cluster.actor(kind, this.key);
    },
    handle(handler: typeof next) {
      next = handler;
      return this.actor.call.run();
    },
    /** Runs SQL in a handler that succeeds whether or not the SQL does. `want` is as in statements.txt. */
    expect(db: Database, sql: string, want: string, ...args: SqlArgument[]) {
      return this.expectOf(sql, want, (c) => db.exec(c, sql, ...args));
    },
    expectAwaited(db: Database, sql: string, want: string, ...args: SqlArgument[]) {
      return this.expectOf(sql, want, (c) => db.execAsync(c, sql, ...args));
    },
    async expectOf(sql: string, want: string, exec: (c: Context) => SqlResult | Promise<SqlResult>) {
      let got = "";
      await this.handle(async (c) => {
        try {
          got = JSON.stringify((await exec(c)).rows);
        } catch (error) {
          got = `!${error}`;
        }
      });
      ok(want[0] === "!" ? got[0] === "!" && got.includes(want.slice(1)) : got === want, `${sql} gave ${got}`);
    },
  };
}

for (const late of [false, true]) {
  test(`statements give what they give in Go${late ? ", with every page late" : ""}`, async (t) => {
    if (late) t.mock.method(Home.prototype, "readNow", () => undefined);
    const s = subject();
    const text = readFileSync(new URL("../../../../actor/actorsql/testdata/statements.txt", import.meta.url), "utf8");
    for (const [, sql, want] of text.matchAll(/^(.*) => (.*)$/gm)) {
      await s.expect(patient(), sql as string, want as string);
      if (late) s.actor.crash();
    }
  });
}

test("a handler that is run again inserts once", async (t) => {
  const s = subject();
  await s.expect(table, FILL, "[]", 20, 3000);
  s.actor.crash();
  t.mock.method(Home.prototype, "readNow", () => undefined);
  await s.expect(table, "fail, and so close the connection", "!syntax");
  let inserts = 0;
  await s.handle((c) => {
    inserts += table.exec(c, "insert into t values (1)").changes;
    table.exec(c, "select count(v) from t");
  });
  ok(inserts > 1);
  await s.expect(table, "select count(*) from t", "[[21]]");
});

test("a connection forgets what its actor did", async () => {
  const s = subject();
  await s.expect(table, "insert into t values (1)", "[]");
  const backup = s.actor.backup();
  await rejects(
    s.handle((c) => {
      table.exec(c, "insert into t values (2)");
      throw new Error("no");
    }),
  );
  await s.expect(table, "insert into t values (3); select v from t", "[[1],[3]]");
  s.actor.rollBack(backup);
  await s.expect(table, "select v from t", "[[1]]");
  s.actor.loseState();
  await s.expect(table, "select v from t", "[]");
});

test("too many pages fail the call", async () => {
  const s = subject();
  await s.expect(table, FILL, "[]", 3, 1e6);
  await rejects(s.expect(table, FILL, "", -1, 1e6), { code: "too_large" });
  s.actor.crash();
  await s.expect(table, "select count(*), (select * from pragma_integrity_check) from t", '[[3,"ok"]]');
});

test("an endless query is interrupted", async () => {
  const endless = "with recursive n(i) as (select 1 union all select i+1 from n) select count(*) from n";
  await subject().expect(sqlite({ timeLimit: 20 }), endless, "!interrupted");
});

test("migrations", async () => {
  const first = `create table p(id integer primary key); create table c(id references p on delete cascade);
    insert into p values (1); insert into c values (1)`;
  const rebuild = `create table q(id integer primary key, name); insert into q select id, 'n' from p;
    drop table p; alter table q rename to p`;
  const s = subject();
  await s.expect(patient(first), "select * from p", "[[1]]");
  await s.expect(patient(first, rebuild, "oops"), "select 1", "!migration 3");
  await s.expect(patient(first, "drop table p"), "select 1", "!foreign key of the table c");
  await s.expect(patient(first, "DROP/**/TABLE p"), "select 1", "!foreign key of the table c");
  await s.expect(patient(first, "insert into c values (2)"), "select 1", "!FOREIGN KEY");
  await s.expect(patient(first), "select * from p", "[[1]]");
  await s.expect(patient(first, rebuild), "select * from p, c", '[[1,"n",1]]');
  s.actor.crash();
  await s.expect(patient(first), "select * from p", '[[1,"n"]]'); // a deploy is rolled back
  await s.expect(patient(first, rebuild), "delete from p; select * from c", "[]");
  const childFirst = "insert into c values (2); insert into p values (2, 'later')";
  await s.expect(patient(first, rebuild, childFirst), "select * from c", "[[2]]");
});

test("values read back as they were, or are refused", async () => {
  const s = subject();
  await s.handle((c) => {
    for (const v of [
      2n ** 63n - 1n,
      -5,
      -0,
      1.5,
      1e300,
      "",
      "\ufeffa\0'; --😀",
      new Uint8Array(),
      Uint8Array.of(0, 255),
      null,
    ]) {
      deepEqual(table.query(c, "select ? v", v), [{ v }]);
    }
    for (const v of [2n ** 63n, Number.NaN, "\ud800", undefined, new Date(), [1]]) {
      throws(() => table.exec(c, "select ?", v as never), { code: "SQLITE_MISUSE" });
    }
    throws(() => table.query(c, "insert into t values (1) returning v, v"), /two columns/);
    const result = table.exec(
      c,
      "insert into t values (?), (?); create table u(v unique); delete from t where v = ?",
      1,
      2,
      1,
    );
    deepEqual([result.changes, result.lastInsertRowId], [3, 2]);
    throws(() => table.exec(c, "insert into u values (1), (1)"), { code: "SQLITE_CONSTRAINT_UNIQUE" });
  });
  await s.expect(table, "select 1", "!fewer parameters", 1);
  await s.expect(table, "delete from t\0 where 0", "!NUL");
});

test("pages are not among the keys, and a context is of no use after its handler", async () => {
  let kept: Context;
  await subject().handle((c) => {
    kept = c;
    table.exec(c, "select 1");
    c.kv.put("a", 1);
    for (const reverse of [false, true]) deepEqual([...c.kv.scan({ reverse })], [["a", 1]]);
  });
  throws(() => table.exec(kept, "insert into t values (1)"), /after its handler/);
});

test("an export fails if the database changes under it", async () => {
  await subject().handle(async (c) => {
    table.exec(c, FILL, 1, 400_000);
    const parts = table.export(c);
    equal(Buffer.from((await parts.next()).value as Uint8Array).toString("latin1", 0, 15), "SQLite format 3");
    table.exec(c, "insert into t values (1)");
    await rejects(parts.next(), /changed during/);
  });
});

test("idle connections are bounded", async () => {
  const s = subject();
  for (let i = 0; i < 400; i++) {
    s.key = String(i % 200);
    await s.expect(table, `${FILL}; select count(*) from t`, i < 200 ? "[[60]]" : "[[120]]", 60, 3000);
  }
  ok(memoryUsed() > 16 << 20 && memoryUsed() <= 32 << 20, `${memoryUsed()} bytes`);
});

test("a parameter takes the argument that its number says", async () => {
  const s = subject();
  await s.expect(table, "select ?2, ?1, :a, :a", "[[2,1,3,3]]", 1, 2, 3);
  await s.expect(table, "select $1, $2, $1", "[[1,2,1]]", 1, 2);
  await s.expect(table, "select $2, $1", "!write ?2", 1, 2);
});

test("text that no string can hold is not altered", () =>
  subject().expect(table, "select cast(x'ff' as text)", "!UTF-8"));

test("every page is stored, and a missing one is reported", async () => {
  const exportAll = async (c: Context) => {
    for await (const _ of table.export(c));
  };
  await subject().handle((c) => {
    const file = new DatabaseFile(ActorContext.turnOf(c));
    file.write(new Uint8Array(4096), 2 * 4096);
    file.save(0n);
    return exportAll(c);
  });
  const s = subject();
  await s.expect(table, "insert into t values (randomblob(9000)); pragma page_count", "[[5]]");
  await s.handle((c) => ActorContext.turnOf(c).write(`${DATABASE}\0\0\0\x04` as Bytes, null));
  await s.expect(table, "fail, and so close the connection", "!syntax");
  await s.expect(table, "select v from t", "!missing");
  await rejects(s.handle(exportAll), /missing/);
});

test("a small migration reads little", async (t) => {
  const schema = "create table p(id integer primary key); create table t(v, id as (1) references p)";
  const s = subject();
  await s.expect(patient(schema), `insert into p values (1); ${FILL}`, "[]", 1000, 1000);
  const read = t.mock.method(DatabaseFile.prototype, "read");
  await s.expect(patient(schema, "alter table t add column w; insert into p values (2)"), "select 1", "[[1]]");
  ok(read.mock.callCount() < 20, `${read.mock.callCount()} pages`);
});

test("a function that takes long is interrupted", () =>
  subject().expect(
    sqlite({ timeLimit: 1 }),
    "select instr(zeroblob(60000), cast(zeroblob(3000) || 'x' as blob))",
    "!interrupted",
  ));

test("a long search is interrupted, and changes nothing", async () => {
  const [s, hasty] = [subject(), sqlite({ timeLimit: 20 })];
  await s.expect(patient("create virtual table mail using fts5(body)"), "insert into mail values ('hello')", "[]");
  const before = process.cpuUsage();
  await s.expect(
    hasty,
    "insert into mail values ('hello'); select * from mail(?)",
    "!interrupted",
    "zz ".repeat(100_000),
  );
  ok(process.cpuUsage(before).user < 3e6, "it was interrupted only after its query had been parsed");
  await s.expect(patient(), "select * from mail('hello')", '[["hello"]]');
});

test("a script of short statements is interrupted", () =>
  subject().expect(sqlite({ timeLimit: 20 }), "select length(zeroblob(8000000) || '');".repeat(200), "!interrupted"));

test("a table of 100 MB can be read and dropped when its pages are late", async (t) => {
  const s = subject();
  for (const rows of [50, 49, 1]) await s.expect(table, FILL, "[]", rows, 1e6);
  s.actor.crash();
  const { readNow } = Home.prototype;
  let reads = 0;
  t.mock.method(Home.prototype, "readNow", function (this: Home, ...args: Parameters<Home["readNow"]>) {
    return ++reads % 20 === 0 ? undefined : readNow.apply(this, args);
  });
  const scan = "select count(*) from t where instr(v, x'00')";
  await rejects(s.expect(table, scan, ""), { code: "too_large", message: /execAsync/ });
  await s.expectAwaited(table, scan, "[[100]]");
  s.actor.crash();
  reads = 19; // so the handler is run again, and what it reads would be kept
  let runs = 0;
  await s.handle(async (c) => {
    runs++;
    c.kv.get("late");
    await table.execAsync(c, "drop table t");
    ok((ActorContext.turnOf(c).actor.pages?.cache.heldBytes as number) < 1 << 20);
  });
  equal(runs, 2);
  s.actor.crash();
  await s.expectAwaited(
    table,
    "select count(*), (select * from pragma_integrity_check) from sqlite_schema",
    '[[0,"ok"]]',
  );
});

knownBug(
  "large-sql-scan-fails-in-node",
  /execAsync/,
  "a synchronous statement reads 100 MB whose pages are late",
  async (t) => {
    const s = subject();
    for (const rows of [50, 49, 1]) await s.expect(table, FILL, "[]", rows, 1e6);
    s.actor.crash();
    const { readNow } = Home.prototype;
    let reads = 0;
    t.mock.method(Home.prototype, "readNow", function (this: Home, ...args: Parameters<Home["readNow"]>) {
      return ++reads % 20 === 0 ? undefined : readNow.apply(this, args);
    });
    await s.expect(table, "select count(*) from t where instr(v, x'00')", "[[100]]");
  },
);

test("awaited statements give what they give in Go", async (t) => {
  const [s, readNow] = [subject(), t.mock.method(Home.prototype, "readNow")];
  const text = readFileSync(new URL("../../../../actor/actorsql/testdata/statements.txt", import.meta.url), "utf8");
  for (const [, sql, want] of text.matchAll(/^(.*) => (.*)$/gm)) {
    await s.expectAwaited(patient(), sql as string, want as string);
    s.actor.crash();
  }
  equal(readNow.mock.callCount(), 0);
});

test("an awaited statement is part of its handler", async (t) => {
  const s = subject();
  await s.handle(async (c) => {
    table.exec(c, "insert into t values (1)");
    const blob = Uint8Array.of(2);
    const both = [table.execAsync(c, "insert into t values (hex(?))", blob), table.queryAsync(c, "select v from t")];
    blob[0] = 9;
    deepEqual(await Promise.all(both), [
      { columns: [], rows: [], changes: 1, lastInsertRowId: 2 },
      [{ v: 1 }, { v: "02" }],
    ]);
    deepEqual(table.exec(c, "select count(*) from t").rows, [[2]]);
    await rejects(table.queryAsync(c, "delete from t returning v, v"), /two columns/);
    await rejects(table.execAsync(c, "delete from t; fail"), { name: "SqlError", code: "SQLITE_ERROR" });
  });
  await rejects(
    s.handle(async (c) => {
      await table.execAsync(c, "delete from t");
      throw new Error("no");
    }),
  );
  await rejects(s.expectAwaited(table, FILL, "", -1, 1e6), { code: "too_large" });
  await s.handle(async (c) => {
    const overtaken = rejects(table.execAsync(c, "delete from t"), /changed during/);
    const { readRun } = DatabaseFile.prototype;
    await new Promise<void>((begun) =>
      t.mock.method(DatabaseFile.prototype, "readRun", function (this: DatabaseFile, first: number, into: Uint8Array) {
        begun();
        return readRun.call(this, first, into);
      }),
    );
    table.exec(c, "insert into t values (3)");
    await overtaken;
  });
  s.actor.crash();
  await s.expect(table, "select v, (select * from pragma_integrity_check) from t", '[[1,"ok"],["02","ok"],[3,"ok"]]');
});

test("an awaited statement never runs after a later one that is not awaited", async () => {
  const s = subject();
  await s.handle(async (c) => {
    const overtaken = table.execAsync(c, "delete from t");
    table.exec(c, "insert into t values (1)");
    const later = table.execAsync(c, "insert into t values (2)");
    await Promise.all([rejects(overtaken, /changed during/), later]);
  });
  await s.expect(table, "select v from t", "[[1],[2]]");
});

test("an awaited statement ends with its handler, even inside a function", async () => {
  const s = subject();
  let ended: Promise<void> | undefined;
  await s.handle(async (c) => {
    await table.execAsync(c, "select 1");
    ended = rejects(
      table.execAsync(c, "insert into t select instr(zeroblob(16e6), cast(zeroblob(8e6) || 'x' as blob))"),
    );
    await setTimeout(50);
  });
  await ended;
  await s.expectAwaited(table, "select count(*) from t", "[[0]]");
});

test("handlers that end during small awaited statements cost no new threads", async (t) => {
  const [s, terminate] = [subject(), t.mock.method(Worker.prototype, "terminate")];
  await s.expect(table, "insert into t values (1)", "[]");
  for (let i = 0; i < 10; i++) {
    let ended: Promise<void> | undefined;
    await s.handle(async (c) => {
      ended = rejects(table.execAsync(c, `delete from t; ${FILL}`, 20_000, 1));
      await setImmediate();
    });
    await ended;
  }
  await s.expectAwaited(table, "select v from t", "[[1]]");
  ok(terminate.mock.callCount() < 3, "only one that a busy machine holds up may cost a thread");
});

for (const [what, timely] of [
  ["header", 0],
  ["page", 1],
] as const) {
  test(`an awaited statement whose ${what} is late holds up no other actor's`, async (t) => {
    const [s, other] = [subject(), subject()];
    await s.expect(table, FILL, "[]", 3, 1e6);
    s.actor.crash();
    const { send } = Home.prototype;
    let reads = 0;
    const withheld = new Promise<() => void>((withhold) =>
      t.mock.method(Home.prototype, "send", function (this: Home, ...args: Parameters<Home["send"]>) {
        const deliver = () => send.apply(this, args);
        if (args[2].$typeName === "berth.v1.ReadPage" && reads++ === timely) withhold(deliver);
        else deliver();
      }),
    );
    const stalled = s.handle(async (c) => {
      const first = table.execAsync(c, "insert into t select count(*) from t where instr(v, x'00')");
      deepEqual((await table.execAsync(c, "select v from t where rowid > 3")).rows, [[3]]);
      equal((await first).changes, 1);
    });
    const deliver = await withheld;
    const served = other.expectAwaited(table, "select 1", "[[1]]").then(() => true);
    const inTime = await Promise.race([served, setTimeout(10_000, false, { signal: t.signal })]);
    deliver();
    await stalled;
    ok(inTime);
  });
}

test("a wait for another actor's statement does not count against a deadline", async () => {
  const [s, hog] = [subject(), subject()];
  let waiter: Promise<unknown> | undefined;
  await hog.handle(async (c) => {
    void rejects(
      table.execAsync(c, "with recursive n(i) as (select 1 union all select i from n) select count(*) from n"),
    );
    await setImmediate();
    waiter = s.expectAwaited(table, "select 1", "[[1]]").catch((error) => error.code);
    for (let second = 0; second < 6; second++) {
      await setTimeout(150);
      await s.cluster.advance(1000);
    }
  });
  equal(await waiter, undefined);
});

test("a statement that overflows the stack harms no other", async () => {
  const [s, other] = [subject(), subject()];
  await other.expect(table, "insert into t values (1)", "[]");
  await s.expect(table, "create view v0 as select 1 x", "[]");
  for (let i = 1; i <= 30; i++) {
    await s.expect(table, `create view v${i} as select x${"+1".repeat(900)} x from v${i - 1}`, "[]");
    const sql = `select x from v${i}`;
    await s.expect(table, sql, `[[${1 + 900 * i}]]`).catch(() => s.expect(table, sql, "!too deeply"));
    await other.expect(table, "select v, (select * from pragma_integrity_check) from t", '[[1,"ok"]]');
  }
  await s.expect(table, "select x from v30", "!too deeply");
  await s.expectAwaited(table, "select x from v30", "!too deeply");
  await s.expectAwaited(table, "select x from v1", "[[901]]");
});

test("only a migration that drops a table skips the actions of foreign keys", async () => {
  const first = `create table p(id integer primary key, table_no); create table c(id unique references p on delete cascade);
    insert into p(id) values (1); insert into c values (1)`;
  const replace = "; delete from p; insert into p(id) values (1)";
  for (const sql of [
    "alter table p drop table_no",
    "select 'drop table p'",
    "-- drop table p\n",
    "drop table if exists absent",
  ]) {
    await subject().expect(patient(first, sql + replace), "select * from c", "[]");
    await subject().expect(
      patient(first, `${sql}${replace}; insert or rollback into c values (1)`),
      "select * from c",
      "[[1]]",
    );
  }
  // It fails without the actions, and must not go on to drop its table with them.
  await subject().expect(patient(first, `${replace}; insert into c values (1); drop table p`), "select 1", "!UNIQUE");
});

test("changes counts only a statement's own rows", () =>
  subject().handle((c) => {
    const scripts = [
      "create virtual table f using fts5(body)",
      "insert into f values ('é'), (1), (3); create index i on t(v)",
      "; /* a */ -- b\n REPLACE into f values (4); with x as (select 1) select * from f('4')",
      "with x as (select 1) delete from f where body = 1; /* insert */ drop table f",
    ];
    deepEqual(
      scripts.map((sql) => table.exec(c, sql).changes),
      [0, 3, 1, 1],
    );
  }));

test("an index is rebuilt if another build may have rounded it", async () => {
  const [exact, rounded] = ["\x40\x02\0\0\0\0\0\0", "\x40\x02\0\0\0\0\0\x01"]; // 2.25
  for (const [expression, found] of [
    ["pow(v, 2)", "[[1]]"],
    ["v * v", "[[0]]"],
  ] as const) {
    for (const expect of ["expect", "expectAwaited"] as const) {
      const s = subject();
      await s.handle((c) => {
        table.exec(c, `alter table t add g as (${expression}); create index i on t(g); insert into t values (1.5)`);
        const turn = ActorContext.turnOf(c);
        for (const [key, value] of turn.draft.writes ?? []) {
          turn.write(key, (key === DATABASE ? `bldx${value?.slice(4)}` : value?.replace(exact, rounded)) as Bytes);
        }
      });
      await s[expect](table, "select count(*) from t indexed by i where g = 2.25", found);
    }
  }
});

/** Runs a paragraph of other_build.txt. */
async function changeBuild(story: string, expect: "expect" | "expectAwaited"): Promise<void> {
  const [s, db] = [subject(), patient()];
  for (const line of story.split("\n")) {
    const [sql, want] = line.trim().split(" => ") as [string, string?];
    if (want) await s[expect](db, sql, want);
    if (sql !== "another build") continue;
    await s.handle((c) => {
      const turn = ActorContext.turnOf(c);
      const schema = readKey(turn, `${DATABASE}\0\0\0\0` as Bytes) as Bytes;
      turn.write(`${DATABASE}\0\0\0\0` as Bytes, schema.replaceAll("n/*<", "    ").replaceAll(">*/", "   ") as Bytes);
      turn.write(DATABASE, `bldx${(readKey(turn, DATABASE) as Bytes).slice(4)}` as Bytes);
    });
  }
}

test("an index is rebuilt if another build may have filled it wrongly", async () => {
  const text = readFileSync(new URL("../../../../actor/actorsql/testdata/other_build.txt", import.meta.url), "utf8");
  for (const story of text.split("\n\n")) {
    await changeBuild(story, "expect");
    await changeBuild(story, "expectAwaited");
  }
});

test("an index that rounds and that only Go's build can fill locks only its table", () =>
  changeBuild(
    `create table t(n, v); create index i on t(n/*<pow(v, 2) || soundex(v)>*/); insert into t values (7, 1); create table u(a) => []
    another build
    select count(*) from u => [[0]]
    select * from t => !the table t cannot be used until its index i
    drop index i; select * from t => [[7,1]]`,
    "expect",
  ));

test("an index that only Go's build can fill locks no other table, and can be dropped", async () => {
  for (const [made, stored, error] of [
    ["name collate rtrim", "name collate  uint", "!no such collation"],
    ["unicode(name)", "soundex(name)", "!unknown function"],
  ] as const) {
    const s = subject();
    await s.handle((c) => {
      table.exec(c, `create table files(name); create index i on files(${made}); insert into t values (1)`);
      const turn = ActorContext.turnOf(c);
      for (const [key, value] of turn.draft.writes ?? []) {
        turn.write(key, (key === DATABASE ? `bldx${value?.slice(4)}` : value?.replace(made, stored)) as Bytes);
      }
    });
    await s.expect(table, "insert into files values ('a')", error);
    await s.expect(table, "select * from t", "[[1]]");
    await s.expect(table, "drop index i; insert into files values ('a') returning name", '[["a"]]');
  }
});

test("an argument that an added function refuses is named as the cause", async () => {
  const s = subject();
  await s.expect(table, "select decimal(1.5)", "!decimal() in TypeScript");
  await s.expect(table, "select base64('abc')", "!base64() in TypeScript");
});
