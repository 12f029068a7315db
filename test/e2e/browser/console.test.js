// The console, as a user would use it. The tests share one cluster, and run in order.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, test } from "node:test";
import { enter } from "./board.js";
import { click, fault, launch, manifest, open, screenshot, see } from "./harness.js";

const browser = await launch();
after(() => browser.close());

const { console: address, processes } = manifest();
const node = processes.find((p) => p.name === "eu-west-node-1");
const counter = (key) => `${node.url}/v1/namespaces/default/actors/counter/${encodeURIComponent(key)}`;

const healthy = (page) => see(page, "h1", "Everything is serving");
const visit = (page, name) => page.getByRole("link", { name, exact: true }).click();
const fact = (page, name, value) => see(page, `dt:text-is("${name}") + dd`, value);
const linksAre = (page, state, n) =>
  page.waitForFunction(([state, n]) => document.querySelectorAll(`.link.${state}`).length === n, [state, n]);

/** The API answers `path` as `edit` rewrites it. */
const rewrite = (page, path, edit) =>
  page.route(path, (route) =>
    route
      .fetch()
      .then(async (response) => route.fulfill({ response, body: edit(await response.text()) }))
      .catch(() => {}),
  );

test("it shows the cluster and its load, and a storm gets one ID", async (t) => {
  const page = await open(browser, t, address);
  await see(page, ".headline", "5 datacenters · 15 nodes · 10 hosts");
  await linksAre(page, "up", 10);
  await page.waitForFunction(
    () => [...document.querySelectorAll(".pill text")].filter((e) => /\d m?s$/.test(e.textContent)).length === 10,
  );

  const boxes = () =>
    page
      .locator(".card")
      .evaluateAll((cards) => cards.map((card) => [card.offsetLeft, card.offsetTop, card.offsetWidth]));
  const before = await boxes();
  await click(page, "Start demo load");
  await see(page, "[aria-label=Requests] .first strong", /^[1-9]/);
  await see(page, "[aria-label=Waits] .second strong", /s$/);
  await see(page, "[aria-label='Fast path'] strong", /%$/);
  await click(page, "Stop demo load");
  await see(page, "button", "Start demo load");

  await click(page, "Fire the storm");
  await see(page, ".storm .figures", /s\s*slowest wait/);
  assert.match(await page.innerText(".storm .figures"), /^5,000\s+answers\s+1\s+ID\s/);
  assert.deepEqual(await boxes(), before, "a card has moved");
  await screenshot(page, "overview");
  const id = await page.innerText(".winner code");
  await page.click(".winner");
  await fact(page, "ID", id);

  await visit(page, "Cluster");
  await see(page, ".shard");
  assert.equal(await page.locator(".shard").count(), 60);
  assert.equal(await page.locator(".processes tbody tr").count(), 25);

  await page.setViewportSize({ width: 360, height: 740 });
  for (const name of ["Overview", "Cluster", "Actors"]) {
    await visit(page, name);
    await see(page, "[aria-current=page]", name);
    assert.ok(
      await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth),
      `${name} is wider than a phone`,
    );
    assert.ok(await page.locator("nav").evaluate((nav) => nav.scrollWidth <= nav.clientWidth), "a tab is out of view");
    await screenshot(page, `phone-${name}`);
  }
});

test("the busiest actor is named, and its key is only text", async (t) => {
  const key = `busy/<img src=x onerror="alert(1)">`;
  const page = await open(browser, t, `${address}/#/cluster`);
  let wanted = true;
  const calling = (async () => {
    while (wanted) await (await fetch(`${counter(key)}/call/add`, { method: "POST" })).text();
  })();
  try {
    await page.getByLabel("Order").selectOption("calls");
    await click(page, "Count calls");
    await see(page, ".busiest tbody tr:first-child", key);
  } finally {
    wanted = false;
    await calling;
  }
  await screenshot(page, "busiest");
  await page.click(".busiest tbody tr:first-child a");
  await see(page, ".actor h2", key);
});

test("an actor is found, called, moved and destroyed, and its key is only text", async (t) => {
  const key = `find/<img src=x onerror="alert(1)"> //?#%2F é`;
  const { id } = await (await fetch(counter(key), { method: "PUT" })).json();
  await fetch(`${counter(key).replace(node.url, processes[0].url)}?consistent=true`); // so that the node which lists has heard
  const page = await open(browser, t, `${address}/#/actors`);
  await page.getByLabel("Key prefix").fill("find/<");
  await see(page, ".results li:only-child", key);
  await page.keyboard.press("Tab");
  await page.keyboard.press("Enter");
  await fact(page, "ID", id);
  await fact(page, "Home", "eu-west");
  await see(page, ".actor .badge", "asleep");
  assert.equal(await page.textContent(".actor h2"), key);

  await page.getByLabel("Method").fill("add");
  await page.keyboard.press("Enter");
  await see(page, ".answer pre", '"count": 1');
  await see(page, ".stored pre", '"count": 1');
  await fact(page, "Host", "eu-west-host-");
  await fact(page, "Generation", /^[1-9]/);
  await screenshot(page, "actor");
  await page.getByLabel("Method").fill("subtract");
  const [sent] = await Promise.all([page.waitForRequest("**/call/subtract?*"), click(page, "Call")]);
  await see(page, ".answer", "unknown_method");
  assert.doesNotMatch(await page.innerText(".answer"), /may have/);
  // The browser may have sent it twice, so most refusals leave a doubt.
  assert.equal(sent.headers()["berth-attempt"], "repeat");
  const busy = { status: 503, contentType: "application/problem+json", json: { code: "overloaded", detail: "busy" } };
  await page.route("**/call/subtract?*", (route) => route.fulfill(busy), { times: 1 });
  await click(page, "Call");
  await see(page, ".answer", "It may have taken effect.");

  await page.getByLabel("New home").selectOption("us-west");
  await click(page, "Move");
  await fact(page, "Home", "us-west");
  await page.reload();
  await fact(page, "ID", id);
  await see(page, ".stored pre", '"count": 1');

  // The key gets its next actor behind the page's back. That one must be spared.
  await click(page, "Destroy…");
  await page.route("**/v1/admin/namespaces/**", (route) => route.abort());
  await see(page, ".actor .badge", "unreachable");
  await fetch(counter(key), { method: "DELETE" });
  const next = await (await fetch(counter(key), { method: "PUT" })).json();
  await click(page, "Destroy");
  await see(page, ".answer", "stale_actor");
  await page.unrouteAll();
  await fact(page, "ID", next.id);

  await click(page, "Destroy…");
  await click(page, "Destroy");
  await see(page, ".actor", "This key has no actor");
  assert.equal((await fetch(`${counter(key)}?consistent=true`)).status, 404);
});

async function signIn(page, token) {
  await page.getByLabel("Token").fill(token);
  await Promise.all([page.waitForEvent("load"), click(page, "Sign in")]);
}

test("a wrong token is turned down, though the status needs none", async (t) => {
  const page = await open(browser, t, address);
  await click(page, "Sign in");
  await signIn(page, "swordfish");
  await see(page, ".signin [role=alert]", "not a JWT");
  await page.getByLabel("Token").fill("“swordfish”");
  await click(page, "Sign in");
  await see(page, ".signin [role=alert]", "curly quote");
});

test("a listing is paged, and state is only text", async (t) => {
  await Promise.all(Array.from({ length: 60 }, (_, i) => fetch(counter(`page-${100 + i}`), { method: "PUT" })));
  const page = await open(browser, t, `${node.url}/console/#/actors?namespace=default&name=counter&key=page-100`);
  await signIn(page, manifest().token);
  const state =
    '"state":{"size":1,"json":{"n":9007199254740993}},"entries":[{"key":"<b>","value":{"size":3,"text":"<i>"}}]';
  await rewrite(page, "**/v1/admin/namespaces/**", (text) => text.replace('"entries":[]', state));
  await see(page, ".stored pre", "9007199254740993");
  await see(page, ".entry", "<b><i>");

  await page.getByLabel("Key prefix").fill("page-");
  await see(page, ".results li:first-child", "page-100");
  await click(page, "Show more");
  await see(page, ".results li:nth-child(60):last-child", "page-159");
  await page.getByLabel("Key prefix").fill("brand new");
  await click(page, "Create an actor with this key");
  await see(page, ".actor h2", "brand new");
  await fact(page, "Home", "eu-west");
});

test("an actor's alarms and sockets are listed, and an error is only text", async (t) => {
  await fetch(counter("busy"), { method: "PUT" });
  const page = await open(browser, t, `${node.url}/console/#/actors?namespace=default&name=counter&key=busy`);
  await signIn(page, manifest().token);
  const due = "2100-06-01T00:00:00Z";
  const alarms = [
    { name: "mail", due, failures: 3, error: "<b>down</b>" },
    { name: "tea", due, failures: 0 },
  ];
  await rewrite(page, "**/v1/admin/namespaces/**", (text) =>
    JSON.stringify({ ...JSON.parse(text), alarms, sockets: 2 }),
  );
  await see(page, ".entry", /^maildue at .*2100.*failed 3 times.*Last error: <b>down<\/b>$/);
  await see(page, ".entry", /^teadue at (?!.*(failed|error)).*2100/);
  await see(page, "h3", "2 sockets");
});

test("the list follows changes made elsewhere, and keeps its length", async (t) => {
  await Promise.all(Array.from({ length: 60 }, (_, i) => fetch(counter(`row-${100 + i}`), { method: "PUT" })));
  const page = await open(browser, t, `${address}/#/actors`);
  await page.getByLabel("Key prefix").fill("row-");
  await see(page, ".results li:first-child", "row-100");
  await click(page, "Show more");
  await page.getByRole("link", { name: "row-159" }).click();
  await page.getByLabel("New home").selectOption("ap-northeast");
  await click(page, "Move");
  await see(page, ".results li:nth-child(60)", "ap-northeast");
  await fact(page, "Home", "ap-northeast");
  await see(page, ".move [aria-disabled=true]:not([aria-busy])", "Move");

  const id = await page.innerText('dt:text-is("ID") + dd');
  await fetch(counter("row-159"), { method: "DELETE" });
  await see(page, ".results li:nth-child(59):last-child", "row-158");
  await fetch(counter("row-159"), { method: "PUT" });
  await see(page, ".results li:nth-child(60)", "eu-west");
  await see(page, ".answer", `This is a new actor. ${id} was destroyed.`);
});

test("a key that only begins others can be created, and a prefix never hides the chosen actor", async (t) => {
  await fetch(counter("cart-10"), { method: "PUT" });
  const page = await open(browser, t, `${address}/#/actors`);
  const prefix = page.getByLabel("Key prefix");
  await prefix.fill("cart-1");
  await see(page, ".results li:only-child", "cart-10");
  await click(page, "Create an actor with this key");
  await see(page, ".actor h2", /^cart-1$/);
  await page.getByRole("button", { name: "Create an actor" }).waitFor({ state: "detached" });

  await page.goto(`${address}/#/actors?namespace=default&name=counter&key=other`);
  await see(page, ".actor h2", "other");
  assert.equal(await prefix.inputValue(), "");
  await prefix.fill("cart");
  await page.getByLabel("Namespace and name").selectOption("default/");
  assert.equal(await prefix.inputValue(), "");

  await click(page, "Sign in");
  await click(page, "Cancel");
  await see(page, ".actor h2", "other");
});

test("the whiteboard is moved through whichever node answers", async (t) => {
  await enter(browser, t, "nomad", "us-west");
  const page = await enter(browser, t, "nomad%20", "eu-west");
  await see(page, "#home", "us-west");
  await page.route(/dev\/nodes\/eu-west-node-[12]\//, (route) => route.fulfill({ status: 502, body: "it is down" }));
  await click(page, "Move it here");
  await see(page, "#home", "eu-west");
});

test("every try at a create names a tombstone, and one that is refused for a moment is sent again", async (t) => {
  const page = await open(browser, t, `${address}/#/actors`);
  const refusal = (status, json) => ({ status, contentType: "application/problem+json", json });
  const notYet = refusal(503, { code: "unavailable", detail: "not yet", retryable: true });
  const answers = [
    notYet,
    refusal(409, { code: "confirm_actor", detail: "destroyed", retryable: true, tombstone: "2" }),
    notYet,
    { status: 201, json: {} },
  ];
  const sent = [];
  await page.route("**/v1/namespaces/default/actors/counter/used", (route) => {
    if (route.request().method() !== "PUT") return route.fallback();
    sent.push(route.request().postDataJSON()?.tombstone);
    return route.fulfill(answers.shift());
  });
  await page.getByLabel("Key prefix").fill("used");
  await click(page, "Create an actor with this key");
  await see(page, ".actor h2", "used");
  assert.deepEqual(sent, ["0", "0", "2", "2"]);
});

test("a create that ends late leaves open the actor that was chosen meanwhile", async (t) => {
  const page = await open(browser, t, `${address}/#/actors`);
  const elsewhere = "#/actors?namespace=default&name=counter&key=chosen";
  const listing = "**/v1/namespaces/default/actors?*";
  let answered;
  const searchedAgain = new Promise((resolve) => {
    answered = () => resolve(page.waitForRequest(listing));
  });
  await page.route("**/v1/namespaces/default/actors/counter/late", async (route) => {
    if (route.request().method() !== "PUT") return route.fallback();
    await page.evaluate((hash) => {
      location.hash = hash;
    }, elsewhere);
    await see(page, ".actor h2", "chosen");
    answered();
    return route.fulfill({ status: 201, json: {} });
  });
  await page.getByLabel("Key prefix").fill("late");
  await click(page, "Create an actor with this key");
  await searchedAgain;
  assert.equal(await page.evaluate(() => location.hash), elsewhere);
});

test("it goes on when the node that it asks is killed, and when its datacenter is cut", async (t) => {
  const page = await open(browser, t, address);
  await healthy(page);
  const asked = await page.innerText(".source code");
  await click(page, `Kill ${asked}`);
  await see(page, ".problems", asked);
  assert.notEqual(await page.innerText(".source code"), asked);
  await click(page, `Start ${asked}`);
  await healthy(page);

  const dc = (await page.innerText(".source code")).replace(/-node-.*/, "");
  await click(page, `Cut ${dc}`);
  await see(page, "h1", `${dc} is cut off`);
  await linksAre(page, "cut", 4);
  assert.ok(!(await page.innerText(".source code")).startsWith(dc));
  assert.equal(await page.locator(".datacenters li .pip.bad").count(), 0, "its own nodes still answer");
  await click(page, `Heal ${dc}`);
  await linksAre(page, "up", 10);

  await click(page, "Cut this link");
  await see(page, ".pill.one-way", "Nothing gets from us-west to eu-west");
  await click(page, "Kill eu-west-host-1");
  await see(page, "[aria-label='Start eu-west-host-1']");
  await screenshot(page, "faults");
  await click(page, "Heal everything");
  await linksAre(page, "up", 10);
  await see(page, "[aria-label='Kill eu-west-host-1']"); // the headline may not have missed it yet
  await see(page, ".headline", "10 hosts");
});

test("a foreign page can neither drive the faults nor frame them", async (t) => {
  const foreign = createServer((_, response) => response.setHeader("Content-Type", "text/html").end("<p>Hello"));
  await once(foreign.listen(0, "127.0.0.1"), "listening");
  t.after(() => foreign.close().closeAllConnections());
  const page = await open(browser, t, `http://127.0.0.1:${foreign.address().port}`);
  const body = JSON.stringify({ do: "kill", name: node.name });
  await page.evaluate(
    ([url, body]) => fetch(url, { method: "POST", mode: "no-cors", body }).then(() => {}),
    [`${address}/dev/fault`, body],
  );
  assert.ok(manifest().processes.every((p) => p.state === "running"));
  assert.match((await fetch(address)).headers.get("Content-Security-Policy"), /frame-ancestors 'none'/);
});

test("a node serves it without faults, places any names, and says when it is gone", async (t) => {
  const page = await open(browser, t, `${node.url}/console`);
  await signIn(page, "swordfish");
  await see(page, ".signin [role=alert]", "not a JWT");
  await screenshot(page, "sign-in");
  await signIn(page, manifest().token);
  await healthy(page);
  assert.equal(await page.getByRole("button", { name: /Cut|Kill|Heal|storm|load/ }).count(), 0);

  const names = {
    "us-east": "alpha",
    "us-west": "beta",
    "eu-west": "fra1",
    "eu-central": "fra2",
    "ap-northeast": "syd",
  };
  await rewrite(page, "**/v1/admin/status", (text) =>
    text.replace(new RegExp(Object.keys(names).join("|"), "g"), (name) => names[name]),
  );
  await see(page, ".site", "alpha");
  const map = await page.locator(".map").boundingBox();
  const dots = await Promise.all((await page.locator(".site .dot").all()).map((dot) => dot.boundingBox()));
  for (const dot of dots) {
    assert.ok(dot.x > map.x && dot.x < map.x + map.width && dot.y > map.y && dot.y < map.y + map.height, "off the map");
    assert.equal(
      dots.filter((other) => Math.hypot(dot.x - other.x, dot.y - other.y) < dot.width).length,
      1,
      "on top of another",
    );
  }
  await screenshot(page, "node");
  await page.unrouteAll();

  await fault({ do: "kill", name: node.name });
  await see(page, "h1", "Out of touch");
  await screenshot(page, "gone");
  await fault({ do: "start", name: node.name });
  await healthy(page);
});
