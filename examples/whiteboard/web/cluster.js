// All that the page knows of `berth dev`. For a cluster of your own, this is the file to change.

const { processes } = await (await fetch("/dev.json")).json();
const nodes = processes.filter((process) => process.role === "node");

export const datacenters = [...new Set(nodes.map((node) => node.dc))];

/** The key goes in the query, where no proxy changes it. */
const path = (board, route) =>
  `/v1/namespaces/default/actor/whiteboard/${route}?berth-key=${encodeURIComponent(board)}`;

/** Any node will do. Taking them in turn gets past one that is down. */
let turn = 0;
function nextNode(datacenter) {
  const near = nodes.filter((node) => node.dc === datacenter);
  return near[turn++ % near.length];
}

export const socketURL = (board, via) => `${nextNode(via).url.replace("http", "ws")}${path(board, "connect")}`;

/** Gives a board a new home. It goes through the relay in `berth dev`, which says so if the node is down. */
export async function move(board, home) {
  const url = `/dev/nodes/${nextNode(home).name}${path(board, "move")}`;
  const response = await fetch(url, { method: "POST", body: JSON.stringify({ home }) });
  if (response.status === 502) throw new Error(await response.text());
  if (!response.ok) throw new Error((await response.json()).detail);
}
