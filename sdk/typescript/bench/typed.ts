// Measures what the typed state and a call's JSON cost, with a client and a host in one process and no network.

import { actor } from "../src/index.js";
import { TestCluster } from "../src/testing/index.js";

type Line = { author: string; text: string; tags: string[]; at: number };

const room = actor({
  name: "room",
  state: { count: 0, lines: [] as Line[], pinned: null as Line | null },
  methods: {
    fill(c, lines: Line[]) {
      c.state.lines = lines;
    },
    read: (c) => c.state.count,
    write: (c) => c.state.count++,
    shared(c) {
      c.state.pinned = c.state.lines[1] ?? null;
      return c.state.count++;
    },
    echo: (_, value: unknown) => value,
  },
});

for (const length of [2, 2000]) {
  const text = "a line of a chat, of about this length";
  const lines = Array.from({ length }, (_, at) => ({ author: "somebody", text, tags: ["news"], at }));
  const numbers = Array.from({ length: 10 * length }, (_, i) => i);
  const { call } = new TestCluster([room]).actor(room, "k");
  await call.fill(lines);
  const cases = {
    read: call.read,
    write: call.write,
    shared: call.shared,
    echo: () => call.echo(lines),
    numbers: () => call.echo(numbers),
  };
  for (const [name, run] of Object.entries(cases)) {
    const calls = length > 100 ? 100 : 4000;
    for (let i = 0; i < calls; i++) await run();
    const before = process.cpuUsage();
    for (let i = 0; i < calls; i++) await run();
    const { user, system } = process.cpuUsage(before);
    console.log(`${name}/lines=${length} ${((user + system) / calls).toFixed(1)} cpu-us/op`);
  }
}
