// A board of 20,000 shapes opens, and loses no edit through a killed host and a move.

import { deepEqual, ok } from "node:assert/strict";
import { away, home, post, startHost, until, urlOf } from "./cluster.js";
import { rectangle, User } from "./user.js";

const SHAPES = 20_000;
const key = crypto.randomUUID();
const hosts = new Map([home, home, away].map((dc, i) => [`tldraw-${i}`, startHost(dc, `tldraw-${i}`)]));

async function timed(what: string, happened: () => unknown): Promise<void> {
  const began = Date.now();
  await until(what, happened);
  console.log(`${Date.now() - began} ms until ${what}`);
}

await post(`${urlOf(home, key)}/call/host?home=${home.name}`);
const ada = new User(`${urlOf(home, key)}/connect`);
const bob = new User(`${urlOf(away, key)}/connect`);
await until("both had joined", () => ada.loaded && bob.loaded);

/** What the board must have in the end: each shape's x, by its ID. */
const expected = new Map<string, number>();
function put(user: User, ...shapes: ReturnType<typeof rectangle>[]): void {
  user.store.put(shapes);
  for (const { id, x } of shapes) expected.set(id, x);
}

put(ada, ...Array.from({ length: SHAPES }, (_, i) => rectangle(`pasted-${i}`, i)));
await timed("a paste of 20,000 shapes had reached another datacenter", () => bob.shapes.length === SHAPES);

// Each user adds a shape, moves one, and at times deletes an old and a new one, whether or not it is connected.
let round = 0;
const editing = setInterval(() => {
  round++;
  for (const [name, user] of Object.entries({ ada, bob })) {
    put(user, rectangle(`${name}-${round}`, round), rectangle(`${name}-dragged`, round));
    if (round % 7 > 0) continue;
    // tldraw's client forgets the removal of a shape whose addition a lost socket has left unconfirmed.
    const own = Array.from({ length: round }, (_, back) => rectangle(`${name}-${round - back}`).id);
    const newestConfirmed = own.filter((id) => expected.has(id) && !user.isAdding(id)).slice(0, 1);
    for (const id of [rectangle(`pasted-${2 * round + Number(user === bob)}`).id, ...newestConfirmed]) {
      user.store.remove([id]);
      expected.delete(id);
    }
  }
}, 50);

async function bothEditAgain(after: string, opens: number): Promise<void> {
  const sees = (user: User, other: string, since: number) =>
    user.link.opens > opens && Number(user.store.get(rectangle(`${other}-dragged`).id)?.x) > since;
  const since = round;
  await timed(`each saw the other's edits after ${after}`, () => sees(ada, "bob", since) && sees(bob, "ada", since));
}

await bothEditAgain("the paste", 0);
const host = hosts.get((await post(`${urlOf(home, key)}/call/host`)) as string);
ok(host?.kill("SIGKILL"));
await bothEditAgain("the host was killed", 1);
await post(`${urlOf(home, key)}/move`, { home: away.name });
await bothEditAgain("the move", 2);
clearInterval(editing);

function differences(user: User) {
  const found = new Map<string, number>(user.shapes.map(({ id, x }) => [id, x]));
  const all = Array.from(new Set([...found.keys(), ...expected.keys()]), (id) => [id, found.get(id), expected.get(id)]);
  return all.filter(([, has, should]) => has !== should);
}
const agrees = (user: User) => differences(user).length === 0;
await until("both had every edit", () => agrees(ada) && agrees(bob)).finally(() => {
  for (const user of [ada, bob]) deepEqual(differences(user), []);
});

// A newcomer to a new generation sees only what was saved.
ada.leave();
bob.leave();
await post(`${urlOf(away, key)}/move`, { home: home.name });
const cy = new User(`${urlOf(home, key)}/connect`);
await timed("the board had woken and opened", () => cy.loaded);
deepEqual(differences(cy), []);
ok(cy.link.largest > 5 << 20);
console.log(`${expected.size} shapes came in one message of ${cy.link.largest} bytes, after ${round} rounds of edits`);
process.exit();
