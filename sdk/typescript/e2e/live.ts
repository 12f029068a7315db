// The twin of test/e2e/probe/live.go.

import { actor, type Connection, type Context, type Instance } from "@berth/sdk";

interface State {
  count: number;
}

const beat = {
  next: (after: number) => after + 200,
  run(c: Context<State>) {
    c.state.count++;
    console.log("beat of", c.key);
  },
};

export const live = actor({
  name: process.argv[2] as string,
  state: { count: 0 },
  boundSockets: process.env.PROBE_LIVE === "bound",
  schedules: process.env.PROBE_LIVE === "scheduled" ? { beat } : {},
  methods: { get: (c) => c.state.count },
  onMessage(c, connection, message) {
    if (typeof message === "string" && message.startsWith("cursor")) {
      c.broadcast(message, { ephemeral: true });
    } else if (message === "mixed") {
      connection.send("1", { ephemeral: true });
      connection.send("2");
      connection.send("3", { ephemeral: true });
    } else if (message === "tick") {
      tick(c.instance, connection);
    } else if (message === "fail") {
      void c.instance.transact(() => Promise.reject("as asked"));
      c.instance.broadcast("never");
    } else {
      c.broadcast(message);
    }
  },
});

function tick(instance: Instance<State>, connection: Connection): void {
  let last = 0;
  const timer = setInterval(() => {
    const count = ++last;
    void instance.transact((c) => (c.state.count = count));
    connection.send(String(count));
  }, 20);
  instance.signal.addEventListener("abort", () => clearInterval(timer));
}
