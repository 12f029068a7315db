// The twin of ledger.go.
const { sqlite } = await import(`${process.env.BERTH_SDK}/dist/src/sqlite/index.js`);

const ledger = sqlite({ migrations: ["create table ledger(n integer primary key, head text unique, pad blob)"] });

// In that scenario a handler awaits some statements and not others, so each way must see what the other wrote.
const awaits = () => process.env.AUDIT_SQL === "lazysqlawaited" && Math.random() < 0.5;
const query = (...all) => (awaits() ? ledger.queryAsync(...all) : ledger.query(...all));
const exec = (...all) => (awaits() ? ledger.execAsync(...all) : ledger.exec(...all));

export async function post(c, parent) {
  const s = c.state;
  const want = `${Math.min(s.Head === parent ? s.N : s.N - 1, 40)} ${parent}`;
  const [{ got }] = await query(c, "select count(*) || ' ' || coalesce((select head from ledger order by n desc limit 1), '') as got from ledger");
  if (got !== want) return `the ledger has ${got}, for ${want}`;
  if (s.Head !== parent) {
    await exec(c, "insert into ledger values (?, ?, ?); delete from ledger where n = ?", s.N, s.Head, Buffer.alloc(Math.floor(Math.random() * 9000), s.Head), s.N - 40);
  }
  if (Math.random() > 0.1) return;
  const [{ integrity_check: found }] = await query(c, "pragma integrity_check");
  if (found !== "ok") return `the database is damaged: ${found}`;
}
