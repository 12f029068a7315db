// The cluster that TestTldraw, in test/e2e, has started.

import { type ChildProcess, fork } from "node:child_process";
import { setTimeout as sleep } from "node:timers/promises";

interface Datacenter {
  name: string;
  /** Its nodes'. */
  urls: string[];
  /** Of a host, each as NAME=VALUE. */
  environment: string[];
}

export const [home, away] = JSON.parse(process.env.TLDRAW_DATACENTERS ?? "") as [Datacenter, Datacenter];

export const SERVER = new URL("server.js", import.meta.url);

export function startHost({ environment }: Datacenter, name: string): ChildProcess {
  const own = Object.fromEntries(environment.map((line) => line.split(/=(.*)/s)));
  return fork(SERVER, { env: { ...process.env, ...own, BERTH_HOST_NAME: name } });
}

export const urlOf = ({ urls }: Datacenter, key: string, node = 0): string =>
  `${urls[node % urls.length]}/v1/namespaces/default/actors/tldraw/${key}`;

export async function until(what: string, happened: () => unknown): Promise<void> {
  for (const end = Date.now() + 60_000; !(await happened()); await sleep(100)) {
    if (Date.now() > end) throw new Error(`it never happened that ${what}`);
  }
}

/** Repeats a request until it succeeds. */
export async function post(url: string, body?: object): Promise<unknown> {
  let answer: unknown;
  await until(`${url} succeeded`, async () => {
    const response = await fetch(url, { method: "POST", body: JSON.stringify(body) });
    answer = await response.json();
    return response.ok;
  });
  return answer;
}
