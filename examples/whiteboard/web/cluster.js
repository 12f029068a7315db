// All that the page knows of `berth dev`. For a cluster of your own, this is the file to change.

const { processes } = await (await fetch("/dev.json")).json();
const nodes = processes.filter((process) => process.role === "node");

export const datacenters = [...new Set(nodes.map((node) => node.dc))];

/** The key goes in the query, where no proxy changes it. */
const path = (board, route) =>
  `/v1/namespaces/default/actor/whiteboard/${route}?berth-key=${encodeURIComponent(board)}`;

const nodesOf = (datacenter) => nodes.filter((node) => node.dc === datacenter);

/** Any node will do. Taking them in turn gets past one that is down. */
let turn = 0;
export function socketURL(board, via) {
  const near = nodesOf(via);
  return `${near[turn++ % near.length].url.replace("http", "ws")}${path(board, "connect")}`;
}

/** Gives a board a new home. It goes through the relay in `berth dev`, which answers 502 for a node that is down. */
export async function move(board, home) {
  // With a key, a node that died after it had passed the move on cannot make it happen twice.
  const headers = { "Idempotency-Key": crypto.getRandomValues(new Uint32Array(4)).join("-") };
  const body = JSON.stringify({ home });
  for (const { name } of nodesOf(home)) {
    const response = await fetch(`/dev/nodes/${name}${path(board, "move")}`, { method: "POST", headers, body });
    if (response.ok) return;
    if (response.status !== 502) throw new Error((await response.json()).detail);
  }
  throw new Error(`no node of ${home} answers`);
}
