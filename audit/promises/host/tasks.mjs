// The twin of tasks.go.
import { randomBytes } from "node:crypto";
import { openSync, writeSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

let deeds;

const call = async (s, target, method, order) =>
  JSON.parse(Buffer.from(await s.actor(...target.split("/")).call[method](Buffer.from(JSON.stringify(order)))).toString());

async function wait(t, o, log) {
  if (o.Name === "sleeps") {
    log("sleep");
    await t.sleep("sleep", Math.ceil((o.In ?? 0) / 1e6));
    log("woke");
  }
  for (const name of o.Name === "listens" ? ["event 0", "event 1"] : []) {
    log("result", name, await t.waitForEvent(name, "signal", { timeout: 3000 }).catch((e) => (e.code === "timeout" ? "" : Promise.reject(e))));
  }
  if (o.Name === "parent") {
    const [actor, key] = o.Relation.split("/");
    const id = await t.step("start", async (s) => (await call(s, o.Relation, "start", { Seq: 2, Work: o.Work })).Name);
    log("result", "child", `${id} ${await t.waitForTask("child", { actor, key, id })}`);
  }
}

// tasksOf returns what gives a kind its task. `step` is the body of every handler.
export function tasksOf(kind, step) {
  deeds ??= openSync(`${process.argv[2]}.deeds`, "a");
  async function work(t, { Order: o, ID }) {
    const log = (What, Step, Outcome, StepKey) => writeSync(deeds, `${JSON.stringify(
      { At: Number(process.hrtime.bigint()), What, ID, Key: `${kind}/${t.key}`, Host: t.host, Gen: t.generation, Task: t.id, Step, StepKey, Outcome })}\n`);
    log("run");
    const results = [];
    for (let i = 0; i < o.Seq; i++) {
      if (i === o.Seq >> 1) await wait(t, o, log);
      const token = await t.step(`step ${i}`, async (s) => {
        const token = o.Fails && i === 1 ? "" : randomBytes(7).toString("hex");
        log("step", `step ${i}`, token, s.key);
        if (!token) {
          await s.emit("failing");
          throw new Error("as ordered");
        }
        if (o.Name === "calls") await call(s, o.Relation, "add", { Name: `by ${ID} ${t.id} ${i}` });
        for (let part = 0; part < 3; part++, await sleep((o.Work ?? 0) / 3e6)) await s.emit(`${token} ${part}`);
        return token;
      });
      log("result", `step ${i}`, token);
      const head = await t.transact(`transact ${i}`, async (c) => {
        await step(kind, c, "transact", { Name: t.id, Seq: i });
        c.tasks.emit(t.id, `wrote ${c.state.Head}`);
        return c.state.Head;
      });
      log("result", `transact ${i}`, head);
      results.push(token, head);
    }
    return results.join(" ");
  }
  return {
    tasks: { work },
    onTaskEnd: (c, task) => step(kind, c, "ended", { Name: task.id }, (e) => { e.Outcome = `${task.status} ${task.result ?? `${task.error?.code} ${task.error?.detail}`}`; }),
  };
}

// follow passes on a task's output, as the client reads it, in the form in which a node sends it.
export async function follow(handle, task, after, response) {
  const left = new AbortController();
  response.on("close", () => left.abort());
  const output = handle.output(task, { after, signal: left.signal });
  try {
    for await (const e of output) response.write(`event: ${e.type.replace("data", "")}\nid: ${e.id}\nstep: ${e.step ?? ""}\ndata: ${JSON.stringify(e.data ?? e)}\n\n`);
    response.end(`event: result\ndata: ${JSON.stringify(output.result)}\n\n`);
  } catch (e) {
    response.end(`event: problem\ndata: ${JSON.stringify({ code: e.code ?? String(e), detail: e.detail, retryable: e.retryable })}\n\n`);
  }
}
